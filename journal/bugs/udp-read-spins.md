# A UDP socket that keeps failing takes a whole core, in silence

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of the code, at 49fb151c.

**How it showed.** With a simulated socket, 1,000 failed reads were repeated without a pause.

**Cause.** Every error but the socket's end was dropped.

**Fix.** The reader pauses for up to 100 ms, and logs the error once a minute.

**Test.** `TestASocketThatKeepsFailingIsNotReadInATightLoop` in `internal/replication/datagram`, seen to fail without the fix.

**Cost.** None.
