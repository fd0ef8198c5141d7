# A view with `*/` inside a string cannot be loaded from a dump

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL clients, at adbe729.

**How it showed.** The dump exited with 0, and its load stopped with error 1064.

**Cause.** Dump tools put a view inside `/*!50001 ... */`. The parser ends such a comment at the first `*/`, even within
a string.

**Fix.** `lengthOfCode` finds the true end, past strings, quoted names and inner comments. If that is not the first `*/`,
both delimiters become spaces, so that offsets into the text stay right. Other comments reach the parser as before.

**Test.** `TestADumpedViewMayHaveTheEndOfACommentInAString` in `internal/sql/server/dumpedviews_test.go`.

**Cost.** The rest of the statement is scanned again after each such comment, so a statement may have 64 of them.
