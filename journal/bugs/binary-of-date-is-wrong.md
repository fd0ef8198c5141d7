# BINARY of a DATE has a time added, and BINARY of a TIME is NULL, so an exact comparison finds no row

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** `BINARY` of a `DATE` had a time added, and that of a `TIME` was NULL.

**Cause.** The operator was left to the engine's conversion.

**Fix.** Unless its operand is held as those bytes already, it is the corrected `CAST(... AS BINARY)`, in
`compat/casts.go`.

**Test.** `TestAnyValueIsConvertedToATextOrToBytes` in `internal/sql/compat/storedconversions_test.go`. It was seen to
fail on the code of 66ac8b7.

**Cost.** None.
