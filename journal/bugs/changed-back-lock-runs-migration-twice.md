# Two transactions both hold a lock row, if one frees it before the other commits

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of migration tools, at 62e3f35c.

**How it showed.** knex takes a lock row from 0 to 1, migrates, and puts it back. A second copy that had also taken the row
committed afterwards, and ran the migration again. With knex 3.3.0 and mysql2, each migration ran once in only 18 of 40 rounds
of four racers on one voter, and in 10 of 40 of six on three voters. Both are now 40 of 40.
The same held for a row that was added and deleted, a value of a unique key, a range read `FOR UPDATE`, and an undoing by
merge, revert or reset.

**Cause.** A replay and a footprint compared only the commit that was read with the head.

**Fix.** A transaction is checked against each move of its branch in between: see [rows that were changed back](../rows-that-were-changed-back.md).

**Test.** `TestAChangeThatWasUndoneStillClashes` has 21 kinds of change, each against seven ways to commit and rivals on two voters.
All 294 failed before. Each has a neighbour that must not clash. See also the other tests in `changedback_test.go`.

**Cost.** None that shows on a hot branch. About 1 µs for each commit that a transaction has outlasted, before its turn.
