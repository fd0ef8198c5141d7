# With a joined replica, the runbook and the refusal both lead to `promote --force`

- **Root:** 2
- **Grade:** 3
- **State:** partly fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729a.

**How it showed.** A primary without a majority refused `promote --node --yes` by the imported admin. A joined replica refused the
question of the account for emergencies, and the message advised `--force`, which would not have asked it.

**Cause.** One login serves the survey and the order. The primary [must refuse](removed-admin-promotes-cut-off-voter.md) an account that
the cluster can end, and a joined replica has no other.

**Fix.** Both refusals are right, and stay. The message and the runbook now give the two
ways that ask every node: add the account to the replica's users file, or stop the primary and use `--config` with the imported admin. Each
was run with real processes. A second login was not added, since these need none.

**What is left.** No one account serves `promote --node --yes` there. It has no expected failure: each refusal is right
and must stay, and a fix would be a second login, whose option a test cannot name yet.

**Test.** `TestASurvivorThatRefusesTheAccountIsNoReasonToForce` in `internal/cli/operate`, seen to fail without the fix.

**Cost.** None.

**Known issue.** Without a majority, `promote --node --yes` refuses an imported account, and a replica that joined with
a token knows no other. Add the primary's own account to that replica's users file, or stop the primary and use
`--config`.
