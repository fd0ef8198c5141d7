# A row subquery misses a date that its values find

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** `(day, shop) = (SELECT day_key, shop ...)` found no row for the number 20260102, while `(day, shop) = (20260102, 7)` did.

**Cause.** The corrections of a plan take apart only rows that are written out. A subquery becomes a row of values after they have run.

**Fix.** Such a comparison is restated by the subquery's values, and passes the corrections again. `CASE` of a number and a date is spelt out too.

**Test.** `TestEveryFormComparesAsMySQLsPlainComparison` in `internal/sql/compat`.

**A slip on the way.** `(NULL, NULL) <=> (SELECT ...)` became true for a subquery without rows. The engine's own suite showed it, and MySQL agreed with that.
