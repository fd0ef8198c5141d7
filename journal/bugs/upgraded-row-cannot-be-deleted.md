# A row whose virtual column warns can be neither mended nor deleted

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run try of [a fix](house-number-with-e-is-zero.md), at fc8fcf34.

**How it showed.** 10173b19 had stored `'12E'` beside a virtual `nr > 5`. Afterwards each `UPDATE` and `DELETE` of that row got error 1292.

**Cause.** Reading the old row computes its virtual columns, and a warning fails a write. The fix had added the warning for `'12E'`, but `INSERT IGNORE` could always leave such a row.

**Fix.** Computing a stored row's virtual column gives no warning. A new row's still does.

**Test.** `TestARowWhoseFormulaWarnsCanBeMendedOrDeleted` in `internal/sql/compat`.

If an indexed virtual column compares such a text with a list or another column, Dolt's key differs from ours. That row's writes get error 1235 until the index is dropped.
