# A view with `SELECT *` shows values under the wrong names after its table's columns are moved

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** After `MODIFY cost ... AFTER id`, a view gave the cost as the price.

**Cause.** The text is stored, and `*` is expanded at each read.

**Fix.** `CREATE VIEW` spells out each `*`, and each `TABLE t`, in the text that it stores, as MySQL does
(`compat/viewstars.go`). A star inside a result without an alias stays, since that result is named by its text.

**Tries that failed.** The first mend wrapped the corrected parser in one for views. Two rules knew our analyzer by the
type of its parser, and so stopped running: a plain `DELETE` removed wrong rows. Now the corrected parser asks the
session to restate a view, and those rules know our analyzer by the corrections' other rules (`isCorrected`), whatever
parser it has.

**Test.** `TestAViewKeepsTheColumnsThatItWasMadeWith` in `internal/sql/compat/views_test.go`, which fails without the
fix. `TestDoltAndWeReadEachOthersViews` in `test/dolt` has Dolt read such texts.

**Cost.** As in MySQL, a view no longer shows a column that is added later, and cannot be read once one of its columns
is dropped. A view from an earlier release or from Dolt keeps its `*` until it is made again: nothing records what it
first stood for.
