# A shape was said to be stored in a `VARCHAR` that is too short

- **Grade:** 1
- **State:** fixed

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** It did not. [The remark](../rows-without-the-parser.md) was about unreleased code. Eleven writes into five
types of column, by `INSERT`, `UPDATE`, an upsert, `IGNORE` and `ALTER`, were refused or cut as in MySQL 9.6.

**Cause.** None in this code.

**Fix.** None was needed.

**Test.** `TestAShapeMustFitATextColumn` in `internal/sql/compat`, which never failed.

**Cost.** None.
