# `INSERT ... SELECT ... ON DUPLICATE KEY UPDATE` reads an alias of the query for the column of its name

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL beside MySQL 9.6, at adbe729a. 9cc68fa has it too.

**How it showed.** After `SELECT qty * price AS price, price AS unit`, the assignment `last = price` stored the product. With
`SUM(qty) AS total`, `total = total + VALUES(total)` got error 1052, and a column that was selected under an alias got 1054.

**Cause.** The engine looks for those names among the query's results. MySQL looks in the target and in the query's tables, and in the target
alone if the query is grouped or a `UNION`.

**Fix.** Before each run the names are resolved as in MySQL (`internal/sql/compat/upsertnames.go`). One of the target gets its table, and one
of the query's tables is pointed at the result that is that column. A `FLOAT(M,D)` among those also keeps its places, so 19.99 equals 19.99.

**What is left.** The engine has no place for a column that is not selected. That gets error 1235, where it got 1054, 1146 or an alias's value.
An alias that is no column's name can still be read, which MySQL refuses.

**Test.** `TestAnUpsertReadsTheColumnsOfItsQuerysTablesAndNoAlias` in `internal/sql/compat/upsertnames_test.go`, and
`TestAnUpsertReadsAColumnOfItsQueryAsThatWould` in `upsertsources_test.go`. Both fail without the fix.

**Cost.** Such a statement looks up the columns of its tables once more.
