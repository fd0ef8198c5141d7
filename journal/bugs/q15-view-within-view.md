# An `AS OF` inside a view does not take the definition that the inner view had there

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** a reading of the manual, and then a model-run test of tables and history, at 9cc68fa.

**How it showed.** The outer view gave the rows of main's definition.

**Cause.** The engine parses a view's text by itself.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.

**Tries that failed.** A parser for views, which restates a view's text as statements are restated, mended this. But it hid the
corrected parser from two checks of its type, so that a plain `DELETE` removed wrong rows, and it was left out.

**Known issue.** An `AS OF` inside a view reads an inner view by its present definition. Write `` `atlas/feature`.inner_view ``.
