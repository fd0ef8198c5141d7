# Old primaries that come back after a promotion go on confirming writes

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** A replica of the new epoch listed the old primaries and talked to them, and they took writes for as
long as it was watched.

**Cause.** A follower reported to an upstream of another history only when it had no sound way up.

**Fix.** A follower sends its own report to every upstream that has a leader and is forked or of an earlier epoch, so
they stop within a second of meeting it.

**Test.** `TestOldPrimariesStopWhenAFollowerOfTheNewEpochMeetsThem` in `test/operations`, seen to fail with the fix
taken out. The script that first showed it passes.

**Cost.** A follower of a backup on trial must not list the living cluster.
