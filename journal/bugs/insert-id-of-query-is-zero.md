# `LAST_INSERT_ID(value)` in a query or a condition tells the driver 0

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of drivers, at 49fb151c.

**How it showed.** `INSERT ... SELECT LAST_INSERT_ID(MAX(n) + 1)` stored 8, and gave an insert id of 0. So did the call
in a `WHERE` or a subquery.

**Cause.** The call was looked for only in assigned values.

**Fix.** The function marks the statement when it is evaluated.

**Test.** `TestTheClientIsToldTheKeyOfItsOwnRow`, whose answers MySQL 9.6 gives too.

**Cost.** None.
