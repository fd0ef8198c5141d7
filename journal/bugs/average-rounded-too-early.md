# AVG is rounded to four places before the rest of its expression, so a scaled average has wrong digits

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `paved` is 1, 0 and 0. Select `ROUND(AVG(paved) * 100, 3)` or `AVG(paved) * 1e0`, or store
`AVG(paved) * 1000000`. 33.330, 0.3333 and 333300. A share under 1 in 20,000 becomes 0, however it is scaled.

**Cause.** The average was rounded to its shown places as soon as it was computed.

**Fix.** Unless it is a whole result, an average keeps all its places, and its user takes as many as in MySQL
(`averagedigits.go`). That holds through `IF`, `CASE`, a subquery and an alias in `HAVING`, and for a value that is
stored. The first try, `SUM(x) / COUNT(x)`, evaluated the argument twice and was rounded beside a `DOUBLE`.

Beside a `DOUBLE`, MySQL has all the digits of an average or just nine places, by its plan. We give all. Under a minus
sign, `ABS` or `GREATEST` it rounds first, as it does [a quotient](q50-rare-values-differ.md), and we do not.

**Test.** `TestAnAverageIsRoundedOnlyWhereItIsShown` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
