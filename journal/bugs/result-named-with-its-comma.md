# The name of a result begins with the comma before it

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of views with MySQL, at b8a9ce9.

**How it showed.** `SELECT id , COUNT(*)` named its second column `, COUNT(*)`, as did a list with its commas at the
starts of lines.

**Cause.** The parser starts a result's text one character after the token before the comma.

**Fix.** The comma is dropped from the name.

**Test.** `TestTheNameOfAResultLeavesOutTheCommaBeforeIt` in `internal/sql/compat/querysyntax_test.go`, which fails
without the fix.

**Cost.** None.
