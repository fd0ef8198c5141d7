# In an upgraded cluster, `wait` after a promotion passes while a joined replica serves a deleted branch

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49d003f.

**How it showed.** A replica had joined by a token of 9cc68fa. After an upgrade and a relay's promotion, `wait` passed for a delete
that the replica, which had no upstream left, did not show.

**Cause.** [The wait for unknown replicas](wait-misses-joined-after-promotion.md) applied only if the log listed a token. It lists
none of that release, and none that has ended, though their replicas stay.

**Fix.** The log records for good that replicas may have joined: when tokens end, also by a restore, and when the leader has a joined
replica in its roster and no token. Waiting after every promotion was weighed. With a long `max_staleness_cap` it would make `wait`
useless for that long in clusters that never had a token.

**Test.** `TestAPromotedNodeAllowsForReplicasWhoseTokensTheLogDoesNotList` in `internal/primary`, seen to fail without the fix.

**Cost.** One more entry, once. The promoted node must have it, or a token: data from before the upgrade, or from before the first
token, says nothing of later replicas.
