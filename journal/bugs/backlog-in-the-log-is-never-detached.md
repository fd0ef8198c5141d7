# A backlog that waits in the log is never detached

- **Grade:** 3
- **State:** fixed

**Found by** a bot that wrote a little faster than a link of 20 Mbit/s, on real packets.
It was [first mended in unreleased work](#the-first-mend).

**How it showed.** One-row changes of another branch lagged by 1.8 s after 10 s, and by more the longer it went on.

**Cause.** The window counts what was sent and has no receipt. A stream of datagrams buffers only 128 KiB, so the window never filled.

**Fix.** A link also counts as full while an entry has waited 200 ms to be sent.

**Test.** `TestABacklogThatWaitsInTheLogIsDetachedThoughTheWindowHasRoom` in `internal/replication/protocol`, seen to fail without the fix.

**Cost.** None.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** a bot that wrote commits of 55 kB a little faster than a link of 20 Mbit/s, on real packets. The figures are rough.

**How it showed.** One-row changes of another branch lagged by 1.8 s after 10 s. Once [late receipts detached nothing](../the-wires-share-of-the-tail.md), that was 3 s.

**Cause.** The window counts what was sent and has no receipt. A stream of datagrams buffers only 128 KiB, so the upstream's writes waited, and the window never
filled. The backlog grew in the log. The simulator has no datagrams, and a bot at twice the link's rate does fill the window.

**Fix.** Such a link also counts as full while an entry has waited 200 ms to be sent. The worst lag is now 0.48 s.

**Test.** `TestABacklogThatWaitsInTheLogIsDetachedThoughTheWindowHasRoom`.
