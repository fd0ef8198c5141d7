# Beside a constant such as 0.5, the planner takes a very large or very small DOUBLE for zero; fast lookups do not

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** A `DOUBLE` column holds -1.797e308, 1e-40, 5.5 and 1e70. Ask `WHERE v > -9999.5`, `v > 0.0` and `v <
0.5`, with and without a comment in the text. Then `DELETE ... WHERE v BETWEEN -0.5 AND 0.5`. The fast lookup is right.
The same query with a comment takes NoData for greater than -9999.5, 1e70 for less than 0.5, and misses two rows above
0.0. The `DELETE` also removes -1.797e308 and 1e70.

**Cause.** At 9cc68fa: go-mysql-server converts both sides to `DECIMAL(65,30)` when one is a decimal, and a value that
does not fit becomes zero. `internal/sql/compat` has no correction for it.

**Fix.** A decimal constant beside a DOUBLE becomes a DOUBLE, and a decimal beside a very large or small DOUBLE constant
does too (`comparednumbers.go`).

**Test.** `TestADoubleOfAnySizeComparesWithADecimal` in `internal/sql/compat/comparednumbers_test.go`. Its cases were
seen to fail against the program of 9cc68fa.

**Cost.** None.
