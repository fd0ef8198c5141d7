# The engine's suite ran without foreign keys, and some of its skips hid answers

- **Grade:** 3
- **State:** fixed

**Found by** a model-run review of the tests, at 49fb151c.

**How it showed.** The harness stripped foreign keys and dropped each script that had one. Every `ST_ASGEOJSON` and two spatial scripts were
skipped whole. Run, and compared with MySQL 9.6, they showed no wrong row. Four refusals had error 1105 for MySQL's own number.

**Cause.** The skips were older than foreign keys.

**Fix.** The parts on foreign keys and `TRUNCATE` run, as do those spatial answers. The refusals are 1059, 1170, 1215 and 1239. Still
skipped are statements about keys that are refused, mostly between columns of different types.

**Test.** `TestSuite` in `internal/sql/enginetest`, and `TestABadForeignKeyGetsMySQLsNumber`.

**Cost.** None.
