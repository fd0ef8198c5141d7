# A removed, imported admin operates the cluster through a primary that is copying

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at cffe5d5.

**How it showed.** An admin of the users file was imported and removed. While a primary with a new disk copied, that
password added an admin, added a voter, and promoted the empty node, which stopped the cluster.

**Cause.** That the file's password has ended is in the log, which the node lacked. A primary that could not catch up
took its own accounts for every command, though only `promote` is of any use without a majority.

**Fix.** Such a primary takes no password for a command. The one exception is `promote` by its own account, and only if
it has data and hears from no leader. An edit of the users checks its author again once it has the latest view. A
primary that is cut off, and has data from before the removal, was [mended later](removed-admin-promotes-cut-off-voter.md).

**Test.** `TestAVoterWithoutDataHeedsNoPasswordThatMayHaveEnded` in `test/operations/decisions_test.go`. Seen to fail
without the fix.

**Cost.** With a password, `voter add` and its like must be sent to a primary that is current, and an empty primary is
promoted only with `--config`.
