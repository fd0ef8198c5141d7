# A commit that protected an unchanged row of a busy branch starves, and holds up its own branch

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** A commit that had locked an unchanged row of a busy branch took many seconds, or never ended.

**Cause.** Its entry expected the exact head of that branch, which moved within each round trip.

**Fix.** After one such failure it takes that branch's turn too.

**Test.** `TestAWriterThatDependsOnABusyBranchTakesItsTurn` in `internal/sql/server/rivals_test.go`. It was seen to fail
without the fix.

**Cost.** Writers of that branch wait for one commit.
