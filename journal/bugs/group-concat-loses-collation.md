# GROUP_CONCAT forgets its column's collation, so searches and sorts of it heed case

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `tag` is `utf8mb4_0900_ai_ci`, and holds 'Rock', 'jazz' and 'Folk'. Run `SELECT album,
GROUP_CONCAT(tag) AS list FROM tags GROUP BY album HAVING list LIKE '%rock%'`. No rows. `=` and `FIND_IN_SET` miss
likewise, and `ORDER BY list` puts 'Rock' before 'jazz'. In a UNION the other side's column loses its collation too.
`MAX(tag)` is right.

**Cause.** At 9cc68fa: go-mysql-server: sql/expression/function/aggregation/group_concat.go:203 gives a type with the
default collation. internal/sql/compat/groupconcat.go replaces the computation and not the type.

**Fix.** References to a GROUP_CONCAT get the collation of its arguments.

**Test.** `TestAnAggregateOrANeighbourKeepsItsWholeValue` in `internal/sql/compat/names_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
