# `ANY_VALUE` in a `WHERE` gives an internal error

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL.

**How it showed.** `SELECT id FROM t WHERE ANY_VALUE(n) = 1` got error 1105, "unable to find field".

**Cause.** The engine plans it as an aggregate, which is computed after the condition.

**Fix.** In a `WHERE` or an `ON` it is replaced by its argument (`compat/anyvalue.go`).

**Test.** `TestAnyValueOfARowIsItsArgument` in `internal/sql/compat`.

**Cost.** One more walk over each condition.
