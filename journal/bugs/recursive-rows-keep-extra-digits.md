# A recursive WITH does not round to its column's DECIMAL type, so later rounds have other values

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `fee` is the `DECIMAL(8, 2)` 10.10. `WITH RECURSIVE y (n, fee) AS (SELECT 0, fee FROM tolls UNION ALL
SELECT n + 1, fee * 1.045 FROM y WHERE n < 3) SELECT fee FROM y`. 10.10, 10.55450, 11.02945, 11.52578. Rounded to cents,
the last two are 11.03 and 11.53.

**Cause.** At 9cc68fa: go-mysql-server widens the types of a recursive table. internal/sql/compat/recursivedates.go:45
restores the first query's type only for dates.

**Fix.** The rows of later rounds are stored in the types of the first query (`recursivetypes.go`).

**Test.** `TestARecursiveTableHasTheTypesOfItsFirstQuery` in `internal/sql/compat/setoptypes_test.go`. Its cases were
seen to fail against the program of 9cc68fa.

**Cost.** None.
