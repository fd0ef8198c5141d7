# A dump stops at the greatest FLOAT, a zero byte in a default, or a backquote in a check

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** `mysqldump` succeeded, and its load failed with error 1264 or 1064.

**Cause.** The greatest FLOAT prints as 3.4028235e38, which is a little more than it is. The names in a check were
quoted without escapes. Vectors, ENUMs and zero bytes have pages of their own.

**Fix.** A FLOAT takes its greatest value as that prints, and a check's names are escaped. A sweep of types and
definitions found four more, which are mended too: the greatest value of a `FLOAT(10,2)`, the greatest FLOAT as a
default, the constant default of a JSON, and a view with `\_` in the name of a result.

**Test.** `TestEveryKindOfValueOutlastsItsDump` in `internal/sql/server/dumpedtables_test.go`.
`TestGeneratedDefinitionsOutlastTheirDump` in `internal/sql/server/dumpedtables_test.go`.

**Cost.** None.
