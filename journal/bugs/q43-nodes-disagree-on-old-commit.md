# Nodes disagree on an old commit for one `gc_interval`

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** After `min_history`, one node answers a read by hash and another gives error 1049.

**Cause.** A node answered from the log that it still had, and each prunes in its own time.

**Fix.** A hash is looked for only from the floor on, whether or not the node has collected. A new floor reaches a node with its
route, so nodes differ only as they do on any other change: while one lags, or a transaction that had read a hash is open. A node
that has [too little log](filling-node-denies-the-past.md) was the other half.

**Test.** `TestNodesAgreeOnACommitBelowTheFloor` in `test/operations`, which was the expected failure, and
`TestACommitThatNoRefReachesEndsAtTheFloorAndNotAtTheNextCollection` in `internal/sql/server`.

**Cost.** Such a commit can no longer be named between `min_history` and the next collection, also with `gc_interval = 0`.
