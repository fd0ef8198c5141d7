# A promotion without `--force` loses what only a joined replica has

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the journal's leads, at db34dfc.

**How it showed.** A relay was stopped, a replica that had joined with a token got two more writes, and the primary was lost. The relay
was promoted with `--dir` and no objection. A row was gone, and a deleted branch was back.

**Cause.** Such a replica is in no directory, and only a voter's roster names it.

**Fix.** If the node's log shows that the cluster has had tokens, `promote` refuses until `--all-named` says that `--survivor` names
all such replicas. It needs no such word if half of the voters gave their Raft logs, since those have every confirmed write, nor for a backup.

The first idea was to trust any voter's roster. But a voter that lagged has an old one. Letting relays
keep the roster has that fault too. A flag of its own, and not `--force`, keeps the other objections in place.

A node that stopped before the first token was made has no sign of any, and nor may a backup. So `promote` [now asks those too](forced-token-hides-joined-replicas.md).

**Test.** `TestAPromotionIsRefusedWhileAJoinedReplicaThatNobodyListsMayHaveMore` in `test/operations`, for a relay and for a voter, seen to
fail without the fix.

**Cost.** One more flag, in clusters that use tokens.
