# `NULLIF(AVG(x), 0)` shows nine places

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, as a lead, and then a comparison with MySQL 9.6.

**How it showed.** 1.666666666, where MySQL has 1.6667.

**Cause.** The value was taken with all its places for the comparison, and given like that.

**Fix.** It is rounded to its type's scale.

**Test.** `TestNullIfKeepsTheScaleOfAQuotient` in `internal/sql/compat/sum_test.go`, which fails without the fix.

**Cost.** None.
