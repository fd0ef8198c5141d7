# An expression's type depends on the statement around it

- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6.

**How it showed.** The text of a `FLOAT(M,D)` makes a `CONCAT` heed case. `NOW(3)` can have six digits outside a plain query. A recursion
stopped early at `price = 19.99`, and `SHOW COLUMNS` of a view said `NOT NULL` beyond an outer join.

**Cause.** Types are derived by several passes, of which some come too late or miss some nodes.

**Fix.** The pass that derives collations knows a float's text for a number, and gives `NOW(n)` its type. The walk for places also covers
`SET`, `VALUES`, `ANY_VALUE`, the keys of objects, `TIME` and a recursion's references to itself. A view is described after its outer joins
have been heeded.

**Test.** `TestAnExpressionHasOneTypeInAnyStatement` in `internal/sql/compat`.

**Cost.** `information_schema.columns` plans a view twice if it has a column that seems `NOT NULL`.
