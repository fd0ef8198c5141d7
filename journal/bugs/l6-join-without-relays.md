# A replica that joins while its relay is down never serves

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of availability, at 9cc68fa.

**How it showed.** It had just spoken to a primary, and `discover` was on, but it dialled only the dead relay.

**Cause.** A follower learns whom it may borrow from its upstream, and this one had never reached any.

**Fix.** `join` writes the primaries' addresses as `fallbacks`, which the node may borrow until it has the cluster's
list.

**Test.** `TestAReplicaThatJoinsBelowADeadRelayServes` in `test/operations/joindeadrelay_test.go`, seen to fail without
the fix.

**Cost.** A new setting, and a new field in the answer to a join.

**Tries that failed.** Listing the primaries as further upstreams was not built: each replica would keep a link to them
for ever.
