# A loaded dump has other checks and views, or stops at a zero byte

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** Literals with a CR changed, and one with `\0` did not load.

**Cause.** That of [dump-drops-carriage-return](dump-drops-carriage-return.md).

**Fix.** One function escapes CR, LF and the zero byte in each literal of a table or a view that is shown. What is
stored stays as it is.

**Test.** `TestGeneratedDefinitionsOutlastTheirDump` in `internal/sql/server/dumpedtables_test.go`.

**Cost.** None.
