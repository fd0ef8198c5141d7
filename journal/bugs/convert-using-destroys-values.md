# CONVERT(x USING charset) turns numbers, dates and ENUMs into an empty text, and encodes a text twice, so the usual repair of garbled text stores question marks

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** `CONVERT(17 USING utf8mb4)` was empty, and `CONVERT(BINARY CONVERT(name USING latin1) USING utf8)`
stored question marks.

**Cause.** The engine's `CONVERT ... USING` keeps its argument's type, takes what is not a text as empty, and returns
encoded bytes where all other code expects UTF-8.

**Fix.** It is restated as the corrected `CAST(... AS CHAR CHARACTER SET ...)`, in `compat/casts.go`.

**Test.** `TestAnyValueIsConvertedToATextOrToBytes` in `internal/sql/compat/storedconversions_test.go`. It was seen to
fail on the code of 66ac8b7.

**Cost.** None.
