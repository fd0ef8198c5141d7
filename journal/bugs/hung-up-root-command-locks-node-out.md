# After root's `promote` or `verify` is killed and run again, the node cannot start

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at feee727.

**How it showed.** The session of `sudo relaychain promote` was lost. The second run passed, and the node then could not
open its `MANIFEST`.

**Cause.** What root created is given to the directory's owner after the work. The second run spared all that had been
root's before it.

**Fix.** In a data directory nothing is meant to be root's, so each such command gives away all that is, but for a file
that also has a name elsewhere. Working as the owner from the start was weighed: `promote --dir` must read files that
only root may.

**Test.** `TestRootGivesBackWhatAKilledCommandLeftInADataDirectory` in `internal/base/atomicfile/owner_test.go`. Seen to
fail without the fix.

**Cost.** None.
