# IF() over a JSON column turns NULL into the JSON value null, so SET j = IF(c, x, j) changes the rows that it should leave alone

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, reading the fixes and comparing with 9cc68fa and MySQL 9.6, at eb30e0f.

**How it showed.** `SET j = IF(c, x, j)` stored the document `null` in the rows that had NULL.

**Cause.** The engine's `IF` converts a missing result to JSON as it would a document.

**Fix.** That of [json-default-null-is-not-null](json-default-null-is-not-null.md).

**Test.** `TestAMissingDocumentIsNull` in `internal/sql/compat/storedconversions_test.go`. It was seen to fail on the
code of 66ac8b7.

**Cost.** None.
