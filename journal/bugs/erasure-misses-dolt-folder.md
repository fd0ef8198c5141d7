# An erasure misses the folder of the Dolt server

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of `gc --full`, after 10173b19.

**How it shows.** Once a Dolt client has called a primary, `dolt/roots.v1.db` has the name and the head commit of each branch, and each tag. The names and messages of deleted ones
are still there after `gc --full` has exited with 0. So are the rows of a refused push, in a file without a name, for six hours or until a restart.

**Cause.** `erase` in `node/collect.go` never calls the Dolt server. Its own sweep keeps the roots that writers have pinned, and bbolt does not clear freed pages.

**Fix.** None was tried. An erasure could drop idle uploads and write the root store afresh, or count both for exit code 2. But a client reads a ref's old head from there
before it changes the ref, so a push that is under way must keep its root or be refused clearly.

**Test.** `TestAFullCollectionErasesWhatDoltClientsWereShown` in `test/operations` has the expected failure, for a branch's name. It does not cover uploads.
