# A removed admin operates the cluster through a primary that has just restarted

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** The admin got a token, forgot a relay and overwrote a database with a copy.

**Cause.** The role was checked once, by the node's own old users, before it had caught up.

**Fix.** A primary passes a read barrier before every admin's request, and checks the role again. If it cannot, commands
that change the cluster are taken only from its own accounts. `forget` and `token` name their author, whom the state
machine checks in the log's order. A copy by `mirror` is cancelled when its user loses the role.

**Test.** `TestAVoterThatIsBehindHeedsNoRemovedAdminAndNoRevokedToken` in `test/operations/decisions_test.go`. It fails
on the program of 9cc68fa.

**Cost.** Without a majority, `promote --node` needs an account of the primary's own file, and an admin's request with a
password waits 5 s first.
