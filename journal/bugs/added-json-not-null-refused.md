# `ADD COLUMN ... JSON NOT NULL` fails on a table that has a row

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of writes and schema changes beside MySQL 9.6, at 41a8bc7.

**How it showed.** `ALTER TABLE t ADD meta JSON NOT NULL` got error 1048. MySQL and 9cc68fa run it.

**Cause.** The old rows got the type's zero, and the engine's zero for `JSON` is SQL's NULL.

**Fix.** They get the document `null`. So does a NULL that `IGNORE` writes to such a column.

**Test.** `TestARequiredDocumentThatIsNotGivenIsNull` in `internal/sql/compat/writes_test.go`, which fails without the
fix.

**Cost.** None.
