# After the first primary crashes, the last holder's write lands under the next holder of a named lock

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of leads, at c362d648. 9cc68fa has it too.

**How it showed.** Two voters' disks stalled for 4 s, and the first primary was killed and started while a holder's write was under way. The next
holder had the lock within 0.5 s, and read 0 and then 1.

**Cause.** [`GET_LOCK` waits](lock-freed-before-write-lands.md) only for the writes that its process knows of. This one was in the leader's log,
uncommitted, where no read barrier sees it.

**First fix.** The first lock of each tenure waited for a [fence](../settling-a-write-in-doubt.md), which lands after all that the leader has
logged. That missed a request of the old process that was still on its way, or waited at the leader for its branch's turn.

**Fix.** [Fencing tokens](../fencing-tokens.md): each write names its voter's run, a holder's names its tenure, and `apply` refuses an old one.

**Test.** `internal/primary/fences_test.go`, and `internal/sql/server/tenure_test.go`.

**Cost.** After its start, the first primary gives no lock until the group has committed a command.
