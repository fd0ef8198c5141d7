# After a power loss a voter takes its next start for its first, and waits for no follower

- **Grade:** 1
- **State:** fixed

**Found by** one failure of `TestAfterARebootOfMostVotersTheGroupWaitsForAWitnessOrAnAdmin` on a busy machine. The code at fault
is in 49fb151c too.

**How it showed.** Rebooted voters served without their witness. A disk snapshot from just after a first start would pass in the
same way.

**Cause.** The file that marks a first start as done was synced, and its directory was not.

**Fix.** Both are.

**Test.** `TestAPowerLossDoesNotMakeTheNextStartAFirstOne` in `internal/primary`, seen to fail without the fix.

**Cost.** One sync at the first start.
