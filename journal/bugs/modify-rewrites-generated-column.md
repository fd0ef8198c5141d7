# MODIFY of any column strips the backquotes from a generated column's formula, and recomputes every row by it

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `MODIFY` of another column turned `` `2020` - `2010` `` into 10 in every row.

**Cause.** Every column was made anew from the engine's schema, which prints names without quotes there.

**Fix.** A rewrite leaves the stored definition of every other column as it is, and computes only the formulas that read
the changed one.

**Test.** `TestAnAlterKeepsWhatItDoesNotName` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen
to fail on the code of 9cc68fa.

**Cost.** None.
