# `price = COALESCE(NULL, price)` is false for a `FLOAT`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at d7880a28.

**How it showed.** The usual optional filter lost each row whose value is no exact binary fraction.

**Cause.** Beside a NULL, the engine makes a double of the float's shortest text.

**Fix.** `FLOAT` joins the types that a choice keeps beside NULL.

**Test.** `TestAFloatBesideNullInCoalesceStaysAFloat` in `internal/sql/compat`.

**Cost.** None.
