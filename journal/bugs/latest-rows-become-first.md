# "The last N rows, oldest first" gives the first N rows of the table

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** With the ids 1 to 4, run `SELECT id FROM (SELECT * FROM messages ORDER BY id DESC LIMIT 2) m ORDER BY
id`. 1 and 2. The same happens with an indexed time column, through WITH or a view, and in the other direction. With
`ORDER BY id + 0` outside, it is right.

**Cause.** At 9cc68fa: go-mysql-server: sql/analyzer/replace_sort.go:172 to 203 pushes the outer order through the
derived table and its LIMIT, and turns the inner index scan round. internal/sql/compat does not stop it.

**Fix.** A sort reaches an index only through nodes that keep the order and the rows (`indexorder.go`).

**Test.** `TestAnOrderIsLeftToAnIndexOnlyWhereThatKeepsTheRows` in `internal/sql/compat/planner_test.go`. Its cases were
seen to fail against the program of 9cc68fa.

**Cost.** None.
