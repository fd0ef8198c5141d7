# A backlog that waits in the log is never detached

- **Grade:** 3
- **State:** fixed

**Found by** a bot that wrote a little faster than a link of 20 Mbit/s, on real packets.
It was [first mended in unreleased work](../unreleased/81774e5b/bugs/backlog-in-the-log-is-never-detached.md).

**How it showed.** One-row changes of another branch lagged by 1.8 s after 10 s, and by more the longer it went on.

**Cause.** The window counts what was sent and has no receipt. A stream of datagrams buffers only 128 KiB, so the window never filled.

**Fix.** A link also counts as full while an entry has waited 200 ms to be sent.

**Test.** `TestABacklogThatWaitsInTheLogIsDetachedThoughTheWindowHasRoom` in `internal/replication/protocol`, seen to fail without the fix.

**Cost.** None.
