# `> ALL (SELECT AVG(...))` is refused

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 86dff0f3. No release had it.

**How it showed.** Error 1305, as there is no function `all`.

**Cause.** The mend of averages took the subquery for a single value, and wrapped it before `ALL` was restated. It also
walked into a subquery that the engine had replaced by its text, which gave error 1815 in `LEAST(IF(...))`.

**Fix.** Both sides of `ALL`, `ANY` and `IN` keep an average's places. A walk stops at such a text.

**Test.** `TestAnAverageIsRoundedOnlyWhereItIsShown` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
