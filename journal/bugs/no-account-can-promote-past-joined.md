# With a joined replica, the runbook and the refusal both lead to `promote --force`

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729a.

**How it showed.** A primary without a majority refused `promote --node --yes` by the imported admin. A joined replica refused the
question of the account for emergencies, and the message advised `--force`, which would not have asked it.

**Cause.** One login serves the survey and the order. The primary [must refuse](removed-admin-promotes-cut-off-voter.md) an account that
the cluster can end, and a joined replica has no other.

**Fix.** Both refusals are right, and stay. `--survivor-user` and `--survivor-password` give the survey a second login, which it
tries on a node that refuses the first. Before that, the message advised adding the account to the replica's users file, or stopping the
primary. Both work, but are steps on other machines in the middle of an outage.

**Test.** `TestASecondLoginAsksAJoinedReplicaForThePromotionOfAPrimary` in `test/operations`, and
`TestASurvivorThatRefusesTheAccountIsNoReasonToForce` in `internal/cli/operate`, each seen to fail without the fix.

**Cost.** None.
