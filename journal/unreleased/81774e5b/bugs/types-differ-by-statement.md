# An expression's type depended on the statement around it

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** recording the answers before and after [the one pass of types](../one-pass-of-types.md), beside MySQL 9.6, model-run.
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
