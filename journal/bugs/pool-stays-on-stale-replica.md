# A pool keeps its connections to a stale replica

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's procedures, at 62e3f35c.

**How it showed.** Behind `deploy/haproxy.cfg`, one of two replicas went stale. Half of a pool's reads failed with error 1297 for as long as that lasted.

**Cause.** The balancer sends only new connections elsewhere, and the pool's ping found the old ones well.

**Fix.** A ping fails with 1297 if the node has refused that connection as stale, and still is. So each connection loses one read, and is then
replaced, behind any balancer.

| Not chosen | Why |
|---|---|
| HAProxy's `on-marked-down shutdown-sessions` | `/readyz` fails at once on SIGTERM, so running statements would be cut after two checks, and not after `stop_notice` and `drain_timeout`. Two late checks of a busy node would cut its dumps too |
| Fail every ping on a stale node | a probe for liveness would restart it, and connections with their own bound, or that read by hash, would be dropped |
| Close the connection after the refusal | its client could no longer choose a looser bound |

**Test.** `TestAPingTellsAPoolThatItsConnectionIsToAStaleNode` in `internal/sql/server`, seen to fail without the fix.

**Cost.** A pool that never pings, as Go's by default, keeps such a connection until its greatest lifetime.
