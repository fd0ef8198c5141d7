# A `FLOAT(M,D)` loses digits when it becomes a text

- **Root:** 7
- **Grade:** 2
- **State:** partly fixed

**Found by** an independent, model-run test of types, at 41a8bc77.

**How it showed.** A `FLOAT(10,6)` of 151.209290 became '151.209' by `CONCAT`, by `CAST` and for good by `ALTER TABLE
... MODIFY`. A plain `FLOAT` that was written to a text lost digits too.

**Cause.** Every `FLOAT` was spelt with six digits. MySQL does so only for one without places, and only in an
expression.

**Fix.** Such a value is spelt with its places in functions of texts, `GROUP_CONCAT` and `ALTER TABLE`
(`compat/floatplaces.go`). A `FLOAT` that is written to a text column keeps as many digits as there is room for. A
computed result is not rounded, since the plan does not say whether it will be shown or stored, and MySQL stores all its
digits.

**Test.** `TestAFloatIsComparedAndSpeltToItsDeclaredPlaces` in `internal/sql/compat/fit_test.go`.
`TestArithmeticShowsAFloatsDeclaredPlaces` shows what is left.

**Cost.** None.

**Known issue.** A result that is computed from a `FLOAT(M,D)` or a `DOUBLE(M,D)` is shown with all its digits, so 19.99
times 3 is 59.96999931335449, where MySQL shows 59.97. Beside a text in a `UNION`, and as a
text in a generated column, such a `FLOAT` has six digits. `ROUND`
the result, or use a `DECIMAL`.
