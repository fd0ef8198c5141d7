# A preview showed values under the wrong columns

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** After equal renames, with a column added on one side, our (id, lanes) = (7, 2) showed as (2, 50), and `SELECT *` failed.

**Cause.** The base's columns were looked up by the table's name, while its rows were those that the merge chose.

**Fix.** The preview asks the merge for them.

**Test.** `diffidentity.txt` in the scripts of `internal/sql/server`.

**Cost.** None.
