# COALESCE(NULL, col), as in `SET col = COALESCE(?, col)` with a NULL parameter, clamps a BIT to 2^31-1, adds a time to a DATE, and fails on TIME and binary columns

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** `SET col = COALESCE(NULL, col)` clamped a `BIT`, and failed on a `TIME` or on bytes.

**Cause.** The engine generalises the type of NULL with that of the other results, as for a comparison.

**Fix.** The NULL is given the type of the others, and a `COALESCE` of one such type returns its value untouched, in
`compat/choices.go`.

**Test.** `TestAValueBesideNullStaysAsItIs` in `internal/sql/compat/storedconversions_test.go`. It was seen to fail on
the code of 66ac8b7.

**Cost.** None.
