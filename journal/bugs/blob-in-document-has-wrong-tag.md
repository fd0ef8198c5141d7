# Bytes in a document have the wrong tag

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** `JSON_OBJECT` spelt every binary value `base64:type15:`. The bytes were right.

**Cause.** The tag was a constant.

**Fix.** In part: it now follows the type. A `LONGBLOB` column still gets 15 for 251, since computed bytes have that type too, and there 15 is mostly right.

**Test.** `TestBytesInADocumentHaveTheirTypesTag`. The expected failure in `TestSmallDifferencesFromMySQL`, in `internal/sql/compat`.
