# A write before GET_LOCK keeps the old position

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** After `BEGIN; INSERT INTO audit ...; GET_LOCK`, the holder missed the last holder's booking, and booked too.
MySQL 9.6 does not.

**Cause.** Every statement that touched data counted as the first read, as did all of the fast path.

**Fix.** Only a query counts, as in MySQL (`sql/engine/isolation.go`). The edits go along to the new position. After a query the
position stays, as it does there.

**Test.** `TestOnlyAQueryKeepsANamedLockFromTakingANewPosition`.

**Cost.** A clash of those edits shows at the statement after the lock, and not at the commit.
