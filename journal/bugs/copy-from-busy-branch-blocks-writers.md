# An autocommit statement that reads a busy branch is run again without end, and stops all writers of its own branch

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** A copy from a busy branch ran again without end, and held up all writers of its own.

**Cause.** A second run held the turn of the written branch only, and the clash was on the one that it read.

**Fix.** It holds the turns of all the branches in its footprint, and a statement runs at most 64 times.

**Test.** `TestAWriterThatDependsOnABusyBranchTakesItsTurn` in `internal/sql/server/rivals_test.go`. It was seen to fail
without the fix.

**Cost.** Writers of the branch that is read wait for one run.
