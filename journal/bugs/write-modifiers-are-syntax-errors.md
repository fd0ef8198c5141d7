# `LOW_PRIORITY`, `DELETE IGNORE`, `INSERT ... SET ... AS n` and `0b10` give errors

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of leads from earlier tests, at cffe5d5.

**How it showed.** Error 1064, and for `0b10` error 1054.

**Cause.** The parser lacks them.

**Fix.** They are restated (`compat/writesyntax.go`, `compat/misread.go`). `DELETE IGNORE` is a plain `DELETE`, so it
fails whole where MySQL would pass over a row. `DELETE QUICK` with no other modifier, and `SELECT HIGH_PRIORITY`, still
give errors.

**Test.** `TestWritesAreReadAsMySQLReadsThem` in `internal/sql/compat/querysyntax_test.go`, which fails without the fix.

**Cost.** None.
