# A full replica had neither version of a forced branch, and its promotion deleted the branch

- **Grade:** 1
- **State:** fixed, and never released

**Found by** a model-run reading of [the fix that brought it](forced-branch-keeps-replica-full.md).

**How it showed.** A replica had room for one import, and its branch was forced to another. The primary was lost just after the replica had
collected the old import.

**Cause.** The replica gave up the old commit first, and then fetched the new one.

**Fix.** No pass can drop a ref's latest present commit; only a dry run can leave it out. The new commit comes first, into at most half of
the store's reserve.

**Test.** `TestAFullReplicasPromotionKeepsABranchThatWasForcedToAnotherImport` in `test/faults`, and
`TestAFullReplicaKeepsAForcedBranchsDataUntilItHasTheNew` in `internal/replication/follower`. The first was seen to fail without the fix.

**Cost.** A replica that cannot hold both even so [stays full](forced-branch-keeps-replica-full.md), as at 49fb151c.

**Weighed.** To trade only while another follower has the new commit, or with that commit in memory, makes the loss rarer and leaves it possible.
