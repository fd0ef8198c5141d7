# `ORDER BY (SELECT an_enum)` went by the name

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** generated statements that were compared with MySQL 9.6, model-run.

**Cause.** An `ENUM` leaves a subquery as a text, and we made it one for every subquery. But MySQL replaces a subquery that has no
table, `WHERE` or `HAVING` by its result, which then keeps the order of its members.

**Fix.** Such a subquery keeps its type (`compat/typing/membernames.go`).

**Test.** `TestASubqueryWithoutATableKeepsTheOrderOfAnEnum` in `internal/sql/compat`.
