# `HAVING` is refused for a hidden outer table, or a capital alias of a random value

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** Error 1235 for a column of an outer table that has a namesake in a subquery with subqueries of its own. Error 1146 for
`RAND() AS R` beside an aggregate over a join.

**Cause.** In [these two cases](q51-generated-runs-differ.md) the condition was left to the engine.

**Fix.** The inner table's private alias is followed into subqueries. Only a third table of that name is still refused, with advice. A query
is planned with such an alias in small letters (`naming/loweredaliases.go`).

**Test.** `TestHavingFindsAHiddenOuterTableAndACapitalAlias` in `internal/sql/compat`.

**Cost.** None.
