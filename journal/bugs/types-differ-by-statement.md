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

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** recording the answers before and after [the one pass of types](../unreleased/81774e5b/one-pass-of-types.md), beside MySQL 9.6, model-run.
Below, `price` is a `FLOAT(8,2)`.

| How it showed | Cause |
|---|---|
| `CONCAT(price, unit) = '1.50EUR'` heeded case under a `_ci` collation | The text of the number was made before collations were derived, and passed for a binary column |
| `SET` and `VALUES` stored 19.989999771118164 for the text of `(SELECT price ...)` | The walk for places did not know those nodes, nor `ANY_VALUE`, `RETURNING` or a `WITH` that is drawn once |
| `price IN (a, b)` and `BETWEEN` found more rows in a derived table or beside a union | A later walk rounded the equalities that had been made of them |
| A recursion stopped early at `price = 19.99`, or was refused as an illegal mix of collations | Its references to its own table were derived only after their comparisons had been converted |
| A constant `TIME` or document as a condition, or any in `SET`, failed with error 1105. `AND` and `OR` could be wrong there | Operands were converted after the optimizer and `SET` had evaluated them |
| `NOW(3)` had six digits in a variable, a derived table and `CREATE TABLE ... SELECT` | The clock got its type after the columns had theirs |

**Fix.** One pass derives all of these. A table's checks, defaults and formulas give what they gave.

**Tests.** `floatresults_test.go` and `derivation_test.go` in `internal/sql/compat`.
