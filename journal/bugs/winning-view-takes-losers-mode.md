# A view that wins a merge gets the loser's mode

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Both sides redefined a view under different `sql_mode`s. The merge joined one's text with the other's mode, and the view gave other values.

**Cause.** Definitions are rows of a table, and were merged cell by cell.

**Fix.** A view, trigger, event or routine is taken whole.

**Test.** `TestAViewIsMergedWhole`.

**Cost.** A change of only the mode now clashes with one of the text.
