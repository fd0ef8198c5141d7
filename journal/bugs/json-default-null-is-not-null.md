# A column `JSON DEFAULT NULL`, as every dump declares it, stores the JSON value null and not NULL, so a DELETE ... IS NOT NULL removes rows that it should keep

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** A row that left out a column `JSON DEFAULT NULL` got the document `null`, for which `IS NULL` is
false. `IF` and `IFNULL` of documents did the same.

**Cause.** The engine converts a missing value to JSON as it would a document.

**Fix.** The one write path leaves NULL unconverted. `IF` and `IFNULL` of documents are planned as `CASE` and
`COALESCE`, in `compat/choices.go`.

**Test.** `TestAMissingDocumentIsNull` in `internal/sql/compat/storedconversions_test.go`. It was seen to fail on the
code of 66ac8b7.

**Cost.** Rows that earlier releases stored still hold the document `null`. `UPDATE t SET j = NULL WHERE JSON_TYPE(j) =
'NULL'` mends them, where no such document was meant.
