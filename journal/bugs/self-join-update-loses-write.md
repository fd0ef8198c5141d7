# An UPDATE of one table under two aliases loses one of the two changes

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** A swap of two rows' values left both with one of them.

**Cause.** The engine wrote each alias's whole row, and let the second assignment read the first's result.

**Fix.** [One write path](../one-write-path.md): each alias applies only its own columns to the row as it then is, and
reads the values that the join found. Changing a key that way gets error 1706, as in MySQL.

**Test.** `TestATableIsUpdatedUnderTwoNames` in `internal/sql/compat/writes_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
