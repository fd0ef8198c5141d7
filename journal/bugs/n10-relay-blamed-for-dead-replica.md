# The dashboard blames a relay for a dead replica

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** A paused relay and a replica that was killed a second later showed as one problem.

**Cause.** Any silence below a silent upstream was put down to it.

**Fix.** Not if another of its followers still reports, by a way that was open to both.

**Test.** `TestASilentRelayIsNotBlamedIfItsOtherFollowersGotRoundIt` in `internal/node/httpapi`. It was seen to fail
without the fix.

**Cost.** None.
