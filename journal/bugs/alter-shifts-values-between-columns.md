# ALTER TABLE ... CHANGE a b, DROP PRIMARY KEY moves every row's values into the wrong columns

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** After `CHANGE ele height INT, DROP PRIMARY KEY`, `id` held the latitude.

**Cause.** All clauses were planned at once, so the `DROP` had the old name. Rows were copied by position into the
engine's schema.

**Fix.** Each clause is planned by itself. A rewrite starts from the table's own definition, and matches columns by
their tags.

**Test.** `TestAnAlterKeepsWhatItDoesNotName` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen
to fail on the code of 9cc68fa.

**Cost.** None.
