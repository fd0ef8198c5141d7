# A loaded dump has lost the CR of a formula or a default

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** `REPLACE(address, '\r\n', ', ')` came back with `'\n'`, so the loaded rows had other values.

**Cause.** `SHOW CREATE TABLE` printed line ends raw, and the `mysql` client drops a CR that ends a line.

**Fix.** One function escapes CR, LF and the zero byte in each literal of a table or a view that is shown. What is
stored stays as it is.

**Test.** `TestGeneratedDefinitionsOutlastTheirDump` in `internal/sql/server/dumpedtables_test.go`.

**Cost.** None.
