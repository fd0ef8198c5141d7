# `AUTO_INCREMENT` gives a value twice after a restore

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** reasoning, and shown by an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** A value that was generated after a primary's backup was generated again after the restore.

**Cause.** A promoted voter kept its counters, where a promoted follower goes on from the ceilings in the log.

**Fix.** Every promotion marks the counters as lost, so each goes on from its ceiling and no lower than it was. If the
lost part of the log had also raised the ceiling, which takes about a million values of an `INT`, nothing that survives
can tell.

**Test.** `TestARestoreGeneratesNoKeyTwice` in `test/operations`, seen to fail with the fix taken out. The script that
first showed it passes.

**Cost.** A gap of up to a million values after a promotion.
