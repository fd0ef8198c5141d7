# `(a, b) IN (list)` takes NULL for a value, so a DELETE removes rows that it should keep

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** With the row (2, NULL): `DELETE FROM t WHERE (a, b) NOT IN ((1, 5), (2, 7))`. Or `DELETE FROM t WHERE
(a, b) IN ((3, 9), (2, NULL))`. Both delete that row, and a SELECT with either condition gives it. In a select list, or
spelt out with AND and OR, the condition is right.

**Cause.** At 9cc68fa: go-mysql-server: sql/expression/in.go:266 hashes the whole row, NULLs included.
internal/sql/compat/inlist.go leaves lists of rows to it.

**Fix.** The engine's hash of a list is never used. `inlist.go` hashes by the keys of =, and gives NULL where a row
could equal an item but for a NULL.

**Test.** `TestAListOfRowsHeedsNulls` in `internal/sql/compat/comparednumbers_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** A row with a NULL is compared with every item.
