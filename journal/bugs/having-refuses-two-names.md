# `HAVING` is refused for a hidden outer table, or a capital alias of a random value

- **Grade:** 3
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** Error 1235 for a column of an outer table that has a namesake in a subquery with subqueries of its own. Error
1146 for `RAND() AS R` beside an aggregate over a join, in a subquery or not. MySQL 9.6 answers both.

**Cause.** In [these two cases](q51-generated-runs-differ.md) the condition is still left to the engine.

**Fix.** None yet. Give the outer table an alias, or write the value's alias in small letters.

**Test.** `TestHavingFindsAHiddenOuterTableAndACapitalAlias` in `internal/sql/compat` is an expected failure.

**Cost.** None.
