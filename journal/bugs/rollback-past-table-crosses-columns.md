# A table that is published again after a rollback takes values into the wrong columns

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes beside it. 10173b19 has it too.

**How it showed.** A release was rolled back to one from before a table existed. Main exchanged the names of two of its columns, and was published. An
editor's new row then merged with lat and lon crossed. It showed in 7 of 1,500 random histories.

**Cause.** A publication tells only of the tables of its branch's head. A merge took the drop and the return for a reload, which pairs columns by name.

**Fix.** A table that returns is compared with its last version on the branch. Unless the source has left its definition and its columns as they were, its
steps are unknown.

**Test.** "a table that comes back after a rollback takes no row into columns that have changed meanwhile" in `publishing.txt` of `sql/server`.

**Cost.** A publication that adds a table reads the landmarks of its branch. Any change of the table meanwhile, even a new column, takes `--column`.
