# An `AS OF` inside a view does not take the definition that the inner view had there

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a reading of the manual, and then a model-run test of tables and history, at 9cc68fa.

**How it showed.** The outer view gave the rows of main's definition.

**Cause.** The engine parses a view's text by itself.

**Fix.** The query of a view is restated as a statement is, when the planner parses it (`engine/views.go`).

**Test.** `TestAViewReadsAnotherAsOfItsRevision` in `internal/sql/compat/views_test.go`, which fails without the fix.

**Cost.** None.
