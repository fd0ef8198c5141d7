# AVG is rounded to four places before the rest of its expression, so a scaled average has wrong digits

- **Root:** 6
- **Grade:** 2
- **State:** partly fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `paved` is 1, 0 and 0. Select `ROUND(AVG(paved) * 100, 3)` or `AVG(paved) * 1e0`, or store
`AVG(paved) * 1000000`. 33.330, 0.3333 and 333300. A share under 1 in 20,000 becomes 0, however it is scaled.

**Cause.** At 9cc68fa: internal/sql/compat/sum.go:89 rounds the average to its shown places as soon as it is computed. A
quotient keeps its further places, but an average does not.

**Fix.** Inside an expression, AVG(x) is SUM(x) / COUNT(x), which keeps its further places (`averagedigits.go`). An
average of a subquery or of RAND() is still rounded first.

**Test.** `TestAnAggregateOrANeighbourKeepsItsWholeValue` in `internal/sql/compat/names_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** The argument is evaluated twice.

**What is left** has its expected failure in `internal/sql/compat/differences_test.go`.

**Known issue.** `AVG` of integers is rounded to four places before it meets a `DOUBLE`, as in `AVG(x) * 1e0`. Write `AVG(x * 1e0)`.
