# The default of LAG and LEAD is clamped, wrapped or rounded to the column's type

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** `LAG(km, 1, -1)` of an `INT UNSIGNED`. `LEAD(lanes, 1, 1000)` of a `TINYINT`. `LEAD(id, 1,
9999999999)` and `LAG(id, 1, 0.5)` of an `INT`. 4294967295, 127, 2147483647 and 1, with no error. A time as the default
of a `DATE` loses its hours.

**Cause.** At 9cc68fa: go-mysql-server, sql/expression/function/aggregation/window/lag.go:132, gives the result the type
of the first argument alone. internal/sql/compat has no correction for it.

**Fix.** The value and the default are brought to one type, as for IFNULL (`neighbours.go`).

**Test.** `TestAnAggregateOrANeighbourKeepsItsWholeValue` in `internal/sql/compat/names_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
