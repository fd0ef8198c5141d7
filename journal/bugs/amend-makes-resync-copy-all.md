# After an amend, a resync downloaded the whole database

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of relays and replicas, at 49fb151c.

**How it showed.** A replica was away past its hold while one row was amended into main. Its resync moved 61 MB of 62.

**Cause.** It named only its refs' targets as what it had, and its source had collected those.

**Fix.** It also names their 1st, 2nd, 4th and so on ancestors, up to 4,096 back. That resync now moves 20 kB. If the
rewritten commit is itself big, the node leaves off the copy once 4 MB more of it was present than new, and loads the
rest by hash.

**Test.** `TestAResyncAfterAnAmendBringsOnlyThatCommit` and `TestACopyLeavesOffABigCommitThatIsMostlyHere` in
`internal/replication/transfer`.

**Cost.** A request for a copy reads up to about 16,000 commits. Each chunk of a big commit is looked up once more.
