# DELETE from one partition empties the whole table

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** Create a table with `PARTITION BY RANGE (y)`, with partitions p2019 and p2029. Insert a row in each.
Run `DELETE FROM visits PARTITION (p2019)`. The CREATE passes. The DELETE succeeds and removes every row, on all nodes.
`UPDATE ... PARTITION` changes every row, and `ALTER TABLE ... DROP PARTITION` says OK and deletes nothing. On a table
without partitions the DELETE empties it too, where MySQL gives error 1747.

**Cause.** At 9cc68fa: The parser keeps the clause, but the planner of go-mysql-server never reads it (no use of
`Partitions` in sql/planbuilder). Nothing in internal/sql/engine/syntax.go:46 or internal/sql/compat refuses it.

**Fix.** A statement that names or changes partitions gets error 1235 (`unconsumed.go`). CREATE TABLE still skips
PARTITION BY, so that dumps load.

**Test.** `TestAClauseThatNothingReadsIsRefused` in `internal/sql/compat/querysyntax_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** Those statements are refused.
