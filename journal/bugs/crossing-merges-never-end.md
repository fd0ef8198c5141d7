# Merges take ever longer when branches merge each other crosswise

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of concurrent merges, at 10173b19.

**How it showed.** Six teams kept merging each other's branches. After some rounds a merge of a tiny table did not end.

**Cause.** The bases of a merge are merged first, and so are theirs. The same pair came up on a number of paths that doubled with each round.

**Fix.** A merge joins each pair once, and the node [remembers the latest joins](../joining-bases.md).

**Test.** `TestBranchesMergeEachOtherCrosswiseForManyRounds` in `sql/server`, and `TestAMergeAfterManyCrosswiseOnesReadsOnlyTheLatestRounds` in `sql/vcs`.

**Cost.** Up to 8 MiB on each node that merges. The first such merge after a restart goes down through all rounds once.
