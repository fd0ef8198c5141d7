# A panic in the work for one far link would end the node

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of the code, at 49fb151c.

**How it showed.** Only with a path whose state a test had spoilt. No input is known that causes a panic.

**Cause.** One goroutine reads all peers' datagrams, and neither it nor the timers recovered.

**Fix.** A panic is logged, and closes the connections of its own path.

**Test.** `TestAPanicEndsOnlyItsOwnPath` in `internal/replication/datagram`, seen to fail without the fix.

**Cost.** A deferred call for each datagram.
