# An ALTER TABLE with two clauses gives a text column the binary collation, and its unique key then takes duplicates

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `email` had the binary collation afterwards.

**Cause.** A later clause rewrote the table from a planned schema, in which the column had none.

**Fix.** Each clause is planned by itself, and a rewrite starts from the table's own definition.

**Test.** `TestAnAlterKeepsWhatItDoesNotName` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen
to fail on the code of 9cc68fa.

**Cost.** None.
