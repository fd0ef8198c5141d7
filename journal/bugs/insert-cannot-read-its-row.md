# `INSERT ... SET k = 20, v = k + 1` is refused

- **Grade:** 3
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6, at 49fb151c.

**How it showed.** Error 1054, also for `VALUES (20, k + 1)`.

**Cause.** The planner has no columns in scope there.

**Fix.** Such a name becomes a `scalar.NewValue`, which reads the row as far as it has been converted. A computed column, and a name inside
a subquery, are refused.

**Test.** `TestAValueOfAnInsertReadsItsOwnRow` in `internal/sql/compat`.

**Cost.** None.
