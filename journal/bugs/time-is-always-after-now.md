# A `TIME` column is always later than `NOW()`

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of `TIME(n)` with MySQL 9.6.

**How it showed.** `WHERE closes > NOW()` gave every row if `closes` was a `TIME`, and `seen < CURTIME()` did too. A `TIME(6)`
was compared with a date's time of day alone, so 09:00 equalled that hour of any day.

**Cause.** No correction covered a `TIME` beside a date, and the engine has no rule for the pair.

**Fix.** `timeBesideDate` puts the `TIME` on today's date, for comparisons, joins and subqueries alike. A `TIME` column beside a constant
takes the constant's time of day, as in MySQL, and so can still use its index. MySQL itself departs from these two rules in `CASE`,
in `IN` and in `date BETWEEN time AND time`. We keep to them there.

**Test.** `TestATimeBesideADateIsOnTodaysDate` in `internal/sql/compat/wholetime_test.go`, which was seen to fail.

**Cost.** None.
