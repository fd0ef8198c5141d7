# A replica that was given a new upstream cannot borrow another

- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run test of the fixes, before their release.

**How it showed.** A stopped replica was given another relay, which was down when it started. It stayed stale.

**Cause.** [The fix of the drill](drill-relay-stops-living-cluster.md) dropped the saved list whenever the upstreams had all changed.

**Fix.** A node's own data keeps its list. A plain copy that runs under the same name cannot be told from that.

**Test.** `TestACopyUsesTheSavedDistributorsOnlyWithAnUpstreamWhichTheyCameBy`, seen to fail without the fix.

**Cost.** None.
