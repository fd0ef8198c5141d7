# After the first primary crashes, the last holder's write lands under the next holder of a named lock

- **Root:** 5
- **Grade:** 2
- **State:** partly fixed

**Found by** an independent, model-run test of leads, at c362d648. 9cc68fa has it too.

**How it showed.** Two voters' disks stalled for 4 s, and the first primary was killed and started while a holder's write was under way. The next
holder had the lock within 0.5 s, and read 0 and then 1.

**Cause.** [`GET_LOCK` waits](lock-freed-before-write-lands.md) only for the writes that its process knows of. This one was in the leader's log,
uncommitted, where no read barrier sees it.

**Fix.** The first lock of each tenure, and so of each process, waits for a [fence](../settling-a-write-in-doubt.md), which lands after all that the
leader has logged.

**What is left.** A request of the old process may still be on its way, or wait at the leader for its branch's turn. The leader would have to shut out
that voter's earlier runs, which changes the protocol between voters. That was not built.

**Test.** `TestTheFirstLockOfATenureWaitsForTheLoggedWritesOfEarlierHolders` in `internal/sql/server/tenure_test.go` fails without the fix.
`TestAWriteThatTheLeaderGetsAfterARestartDoesNotLandUnderTheNextHolder` beside it is the expected failure.

**Cost.** That first `GET_LOCK` costs one write, and gets error 1297 while the group cannot commit.

**Known issue.** If the first primary restarts, or another becomes the first, a write of a named lock's last holder that the leader had yet
to log can land under the next holder. Read what the lock guards `FOR UPDATE`, or write it with a condition on its old value.
