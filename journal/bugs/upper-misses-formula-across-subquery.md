# `UPPER` in one statement misses what a table's formula made of Georgian

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run try of the fix, at fc8fcf34.

**How it showed.** With a stored `UPPER(name)`, `DELETE ... NOT IN (SELECT UPPER(name) ...)` removed the row. Defaults and checks differed from queries too.

**Cause.** [The fix for Georgian](upper-changes-georgian.md) gave a formula's letters only to the query block that read its table, and knew only generated columns.

**Fix.** In part. They now go to the whole statement, and defaults and checks count. A value from an earlier statement still has the collation's letters, as after `SET @sought = UPPER(?)`. Call `UPPER` in the statement that searches.

**Test.** `TestAStatementHasTheLettersOfItsTablesDefinitions` in `internal/sql/compat`, with an expected failure for the variable.

| Weighed | Why not |
|---|---|
| Undo the fix | The first bug needs only Georgian and `UPPER`. This one also needs a formula and a variable |
| The collation's letters in formulas too | Stored values and Dolt's would be missed in every search, and indexes on such names refused |
| The formula's letters for a whole database | Each statement would have to open all its tables |
