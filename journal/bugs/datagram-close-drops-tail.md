# A far link that closes with a packet missing seems to end cleanly

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of the code, at 49fb151c.

**How it showed.** In a simulated link, the reader got a plain end of stream though later bytes had come.

**Cause.** TCP's end was passed on whatever the datagrams lacked.

**Fix.** Such a stream ends with an error. `Close` still drops what is unsent, as a reset of TCP does. No service takes the end of a connection for
success, and a server that refuses keeps its connection open for a second more.

**Test.** `TestAStreamThatEndsWithAHoleDoesNotEndCleanly` in `internal/replication/datagram`, seen to fail without the fix.

**Cost.** None.
