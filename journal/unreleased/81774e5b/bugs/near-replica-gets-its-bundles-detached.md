# A near replica gets its bundles detached for ever

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a trace of the slow samples of the benchmark of real edits, on an idle machine.

**How it showed.** In about half of the runs, changes of up to ten rows had a p90 of 135 ms, and in the others of 63. The same replica was last each time,
100 ms after its relay on the same host. That looks just like a lost packet.

**Cause.** A replica within 5 ms of its upstream sends no receipts. But its first probe is answered while all nodes are starting, and may take longer. One
receipt then opened the upstream's window, and none followed. After 256 KiB the link counted as full for as long as the connection lasted. Each bundle of a busy
branch became a shipment, and the link rested for 100 ms after it.

**Fix.** A follower that has sent a receipt on a connection goes on sending them, and they say whether the link is local.

**Test.** `TestANearReplicaWhoseFirstProbeWasSlowKeepsItsBundles`.
