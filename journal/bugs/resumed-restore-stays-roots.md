# A restore by root that was killed and run again leaves the data to root

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** The first run lost its terminal. The second ended with 0, and the node's account could not open its data.

**Cause.** Files went to the directory's owner only at the end, and the second run went by the directory that the first had made.

**Fix.** A new directory gets its owner at once. Once it is known to hold nothing but an unfinished restore, all in it goes to that owner.

**Test.** `TestARestoreByRootThatWasKilledLeavesNothingToRoot`, in `internal/cli/bucket`. It needs root.

**Cost.** None.
