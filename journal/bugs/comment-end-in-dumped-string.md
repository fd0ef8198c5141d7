# A view with `*/` inside a string cannot be loaded from a dump

- **Root:** 7
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of SQL clients, at adbe729.

**How it showed.** The dump exited with 0, and its load stopped with error 1064.

**Cause.** Dump tools put a view inside `/*!50001 ... */`. The parser ends such a comment at the first `*/`, even within
a string.

**Fix.** None, and none was tried.

**Test.** `TestADumpedViewMayHaveTheEndOfACommentInAString` in `internal/sql/server/dumpedviews_test.go`, an expected
failure.

**Cost.** None.

**Known issue.** A view with `*/` inside a string cannot be loaded from a dump: the load stops with error 1064. Write
`CONCAT('*', '/')`.
