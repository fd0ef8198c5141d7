# Behind a round-robin balancer a replica is never whole

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of replication, at 9cc68fa.

**How it showed.** The replica was `ready`, and never whole.

**Cause.** Bulk travels on four connections, which must reach the same node.

**Fix.** The caller dials until one node has answered four times, for up to 32 nodes behind one address.

**Test.** `TestALinkFormsThroughARoundRobinBalancer` in `internal/replication/bulk/balancer_test.go`, seen to fail
without the fix.

**Cost.** None without a balancer. A first copy may be asked of one node and fetched from another, and is then loaded by
hash.
