# A delete passes over an edit that a publication has folded into a new column

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of merges, at 10173b19.

**How it showed.** Between two releases main added a column, changed its default, and set a row to the new default. A branch that had deleted that row merged
without a clash.

**Cause.** A publication does not tell a first default, which may be secret. So the present one was assumed.

**Fix.** It says that there was another, and not which. A delete of such a row then clashes.

**Test.** "a delete clashes with an edit to a new column's later default" in `publishing.txt` of `sql/server`, seen to fail.

**Cost.** So does the delete of a row that still has the first default.
