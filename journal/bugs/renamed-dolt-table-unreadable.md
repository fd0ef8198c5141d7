# A table of Dolt's cannot be read after its rename

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test with Dolt 2.3.0, at 790b9cba.

**How it showed.** After `RENAME TABLE` or `CREATE TABLE ... LIKE`, a table with a formula got error 1146 for its old name. So did an `UPDATE` under an alias.

**Cause.** That of [the formula that stops a table](qualified-formula-stops-table.md).

**Fix.** The same.

**Test.** The same.
