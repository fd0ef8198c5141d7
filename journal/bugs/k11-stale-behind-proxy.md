# A proxy's monitor takes a stale replica for a sound one

- **Root:** 11
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** `SHOW REPLICA STATUS` had no row, which proxies read as no lag.

**Cause.** The engine's own statement knows nothing of the node.

**Fix.** A follower gives the age of its proof, and any node that is not ready gives NULL.

**Test.** `TestAProxysMonitorSeesThatAReplicaIsStale` in `test/operations`. It fails on the program of 9cc68fa.

**Cost.** None.
