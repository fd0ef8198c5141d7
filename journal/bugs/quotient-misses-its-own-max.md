# A quotient does not equal the `MAX` of that quotient

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 86dff0f3. 9cc68fa has it too.

**How it showed.** `WHERE a/b = (SELECT MAX(a/b) ...)` found no row, and a `DELETE` of all that are less removed the
best row too.

**Cause.** A comparison took the quotient with its further places, while an aggregate or a derived table gave it
rounded.

**Fix.** A quotient is compared as it is shown, as in MySQL 9.6.

**Test.** `TestAQuotientIsComparedAsItIsShown` in `internal/sql/compat/rarevalues_test.go`. Thirty cases of the engine's
suite expected the hidden places. They now demand what MySQL 9.6 answered for each.

**Cost.** A `CHECK` or a generated column that compares a quotient follows the same rule.
