# A near replica gets its bundles detached for ever

- **Grade:** 3
- **State:** fixed

**Found by** a trace of a benchmark's slow samples. It was [first mended in unreleased work](../unreleased/81774e5b/bugs/near-replica-gets-its-bundles-detached.md).

**How it showed.** One replica got each change of a busy branch 100 ms after its relay on the same host.

**Cause.** A replica within 5 ms of its upstream sends no receipts. But its first probe may take longer. One receipt then opened the upstream's
window, and none followed, so after 256 KiB the link counted as full for good.

**Fix.** A follower that has opened the window goes on sending receipts, and they say whether the link is local.

**Test.** `TestANearReplicaWhoseFirstProbeWasSlowKeepsItsBundles` in `internal/replication/protocol`, seen to fail without the fix.

**Cost.** One more field in a receipt.
