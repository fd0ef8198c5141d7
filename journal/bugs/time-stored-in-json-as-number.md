# A `TIME` is stored in a `JSON` column as its microseconds, and -2.5 in a `BIT` as 3

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL of 80 values, written to 17 types.

**How it showed.** 10:20:30.6 became 37230600000.0, and a date `"2024-02-29T00:00:00Z"`. MySQL refuses both, and a negative decimal for a `BIT`.

**Cause.** These reached the engine's conversion, which goes by the Go type.

**Fix.** They are refused, with MySQL's errors (`compat/datewrites.go`, `compat/fit.go`). A number that is written to a `JSON` column is still
taken for that number, as in Dolt.

**Test.** `TestAColumnRefusesWhatItWouldStoreAsAnotherValue` in `internal/sql/compat/fit_test.go`.

**Cost.** None.
