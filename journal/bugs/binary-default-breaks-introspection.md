# A BLOB's default is sent as raw bytes in text columns, and Django's later migrations of that table crash

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** The driver raised `UnicodeDecodeError`.

**Cause.** The default was stored with its raw bytes.

**Fix.** Bytes after an introducer are stored in hexadecimal.

**Test.** `TestAStoredExpressionKeepsItsMeaning` in `internal/sql/compat/storedtext_test.go`. The test as a whole was
seen to fail on the code of 9cc68fa.

**Cost.** None.
