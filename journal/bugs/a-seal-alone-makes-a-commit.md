# A write that changes nothing makes a commit

- **Root:** 8
- **Grade:** 3
- **State:** fixed, and never released

**Found by** a model-run comparison with 49fb151c, on a table of 3,000 rows that Dolt had pushed. A `REPLACE` of a row by itself moved the branch,
to a commit for which `dolt_diff` listed nothing. So did an `INSERT` and its `DELETE` in one transaction.

**Cause.** A transaction makes no commit if its root value is the one that it read. But the edits had [sealed](../sealed-tables.md) the table, which gave it another address.

**Fix.** A table that differs from the one that was read only in its seal keeps the old address (`TestAWriteThatChangesNothingAddsNoSeal`).

A seal does outlast a change that a later commit undoes. `dolt_diff_summary` and merges ignore it. Dolt's own `dolt diff` across both commits prints the table's name, and no rows.
