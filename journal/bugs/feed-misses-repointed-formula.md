# The feed missed a formula whose names had come to mean other columns

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the change feed, at 49fb151c.

**How it showed.** A branch gave the name `metres` to another column, and added `km AS (metres DIV 1000)` again. Its merge listed no rows,
though `km` had other values.

**Cause.** Formulas were compared as text.

**Fix.** The columns that they name are compared too.

**Test.** `diffidentity.txt` in the scripts of `internal/sql/server`.

**Cost.** Such a change lists every row.
