# A subquery's alias took the references to an outer one in another case

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** `DELETE O FROM orders O WHERE EXISTS (SELECT 1 FROM old_orders o WHERE o.id = O.id)` deleted all
rows.

**Cause.** The engine looks up aliases in lower case, from the innermost query outwards.

**Fix.** A reference that is spelt as an outer table is, and that an inner one would take, gets error 1235. Other uses
of such aliases work as before.

**Test.** `TestAnAliasInAnotherCaseHidesNoOuterTable` in `internal/sql/compat`.

**Cost.** One more walk of each query's syntax. A stored view with such a reference is refused too.
