# A `FLOAT(M,D)` loses digits when it becomes a text

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of types, at 41a8bc77.

**How it showed.** A `FLOAT(10,6)` of 151.209290 became '151.209' by `CONCAT`, by `CAST` and for good by `ALTER TABLE
... MODIFY`. A plain `FLOAT` that was written to a text lost digits too.

**Cause.** Every `FLOAT` was spelt with six digits. MySQL does so only for one without places, and only in an
expression.

**Fix.** Such a value is spelt with its places in functions of texts, `GROUP_CONCAT` and `ALTER TABLE`
(`compat/floatplaces.go`). A `FLOAT` that is written to a text column keeps as many digits as there is room for.

A computed result was at first left with all its digits, since the plan does not say whether it will be shown or stored:
19.99 times 3 was 59.96999931335449. Now, as in MySQL, its places go into the description of the result's column, and only
a row of the text protocol is rounded to them (`compat/floatresults.go`, `wire/replies.go`). A prepared statement, a
variable and a column get all digits. So a `SUM` is no longer rounded by itself. A stored value is still sent as it is,
since Dolt may have written further places, which a dump would lose.

The first version took the places from whichever plan it saw last, which might be a subquery's, and so rounded the wrong result. Generated
queries beside MySQL found that, and that a `WHERE` lost the places of a `NULLIF` when it folded the constant.

Checks, stored generated columns and `ON DUPLICATE KEY UPDATE` follow the same rule. `CHECK (p >= 0.01)` had refused 0.01.

Virtual columns had the rule too, and lost it again. Their indexes have the keys that Dolt and earlier releases compute, so stored
rows could no longer be changed or deleted. Now a virtual column is read with the places, and its keys are computed without
(`table/coding/virtualkeys.go`). No such index is ever searched, so it changes no answer.

**Test.** `TestAFloatIsComparedAndSpeltToItsDeclaredPlaces` in `internal/sql/compat/fit_test.go`, and
`internal/sql/compat/floatresults_test.go`.

**Cost.** A computed column of `CREATE TABLE ... SELECT` is a `DOUBLE(255,D)`, where MySQL picks fewer digits.
