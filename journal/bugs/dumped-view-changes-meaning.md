# A view gives other rows after a dump and a load

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL clients, at adbe729.

**How it showed.** A view made under `ANSI_QUOTES` gave the text `last` for its column `"last"`, and one made under
`PIPES_AS_CONCAT` gave 0 for `first || last`. A view that named its own database went on reading the original from a
copy of another name. Dump and load both exited with 0.

**Cause.** `SHOW CREATE VIEW` gave the text as it was written. A dump carries no `sql_mode` for a view. MySQL prints a
text that needs none, and leaves out the current database if the view names no other.

**Fix.** The shown text has backticks and `CONCAT`, and lacks the view's own database where MySQL's does. It is parsed
again, and must give the same syntax as the stored one. If it does not, as for `~a || b`, the `SHOW` gets error 1235 and
the dump fails aloud.

Printing the parsed syntax would have needed no search for operands, but the parser's printer is not known to keep every
construct. A first try looked for the names of `WITH` in the syntax, and missed one that hid a table; they are now found
among the tokens.

**Test.** `TestAViewMeansTheSameAfterADumpAndALoadElsewhere` and its neighbours in
`internal/sql/server/dumpedviews_test.go`. It fails without the fix.

**Cost.** It caused [a regression](view-of-reserved-name-stops-dump.md), which is mended.
