# A near replica gets its bundles detached for ever

- **Grade:** 3
- **State:** fixed

**Found by** a trace of a benchmark's slow samples. It was [first mended in unreleased work](#the-first-mend).

**How it showed.** One replica got each change of a busy branch 100 ms after its relay on the same host.

**Cause.** A replica within 5 ms of its upstream sends no receipts. But its first probe may take longer. One receipt then opened the upstream's
window, and none followed, so after 256 KiB the link counted as full for good.

**Fix.** A follower that has opened the window goes on sending receipts, and they say whether the link is local.

**Test.** `TestANearReplicaWhoseFirstProbeWasSlowKeepsItsBundles` in `internal/replication/protocol`, seen to fail without the fix.

**Cost.** One more field in a receipt.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** a trace of the slow samples of the benchmark of real edits, on an idle machine.

**How it showed.** In about half of the runs, changes of up to ten rows had a p90 of 135 ms, and in the others of 63. The same replica was last each time,
100 ms after its relay on the same host. That looks just like a lost packet.

**Cause.** A replica within 5 ms of its upstream sends no receipts. But its first probe is answered while all nodes are starting, and may take longer. One
receipt then opened the upstream's window, and none followed. After 256 KiB the link counted as full for as long as the connection lasted. Each bundle of a busy
branch became a shipment, and the link rested for 100 ms after it.

**Fix.** A follower that has sent a receipt on a connection goes on sending them, and they say whether the link is local.

**Test.** `TestANearReplicaWhoseFirstProbeWasSlowKeepsItsBundles`.
