# Error 1451 from within a cascade lacks MySQL's words, or the database's name

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL, as a lead.

**How it showed.** The message named the table as ``` ``.`c` ```, or was the engine's own, in which drivers find no constraint.

**Cause.** The tables that a cascade opens do not know their database. And an error from halfway through a cascade loses its kind, so that
`IGNORE` cannot pass over it, but was worded by its kind.

**Fix.** Only the statement's own table words the error, and goes by its number.

**Test.** `TestAnErrorFromWithinACascadeHasTheWordsThatDriversParse` in `internal/sql/compat/writes_test.go`, which fails without the fix.

**Cost.** None.
