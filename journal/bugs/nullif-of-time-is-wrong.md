# NULLIF of a TIME never equals a text, and always equals 0, so NULLIF(t, 0) wipes every time

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** `NULLIF(took, '00:00:00')` never matched, and `NULLIF(took, 0)` always did.

**Cause.** `NULLIF` used the engine's comparison, which the corrections for dates and times did not reach.

**Fix.** It converts its operands as `=` does, in `compat/nullif.go`.

**Test.** `TestNullIfComparesTimesAsEqualsDoes` in `internal/sql/compat/storedconversions_test.go`. The report's script
was seen to fail before the fix.

**Cost.** None.
