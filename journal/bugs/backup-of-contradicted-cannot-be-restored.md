# A backup of a contradicted primary cannot be restored if the cluster has a token

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the core, at adbe729. Release 9cc68fa restores it.

**How it showed.** `promote` ended with "the primary group cannot take writes now", and left the promotion half done.
Each further try failed alike, and the node never started.

**Cause.** A restore ends all tokens by an entry, since the backup cannot know which were revoked. The backup also holds
the reason for which its group had stopped. That refuses every entry, and was cleared only in the step after.

**Fix.** The reason is cleared as soon as the new epoch has begun and the old Raft log is applied. Clearing it with the
first entry of the epoch would have let in writes in doubt that the stopped group was bound to refuse. A first try
cleared it in the tokens' own step, which the check does not read.

**Test.** `TestTheBackupOfAStoppedGroupIsRestoredWithoutItsTokens` in `internal/primary/promotedecisions_test.go`. It
fails without the fix.

**Cost.** None.
