# 4.81 in a DOUBLE(8,2) is read back as 4.8100000000000005 (regression of the mend of number-attributes-ignored)

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, reading the fixes and comparing with 9cc68fa and MySQL 9.6, at eb30e0f.

**How it showed.** 4.81 in a `DOUBLE(8,2)` was read as 4.8100000000000005. No release had this.

**Cause.** The mend of [number-attributes-ignored](number-attributes-ignored.md) copied MySQL's rounding, which may end
one step beside the nearest double. MySQL hides that by printing only the declared places.

**Fix.** The rounded value is the double that its text means, in `coerce/bounds.go`.

**Test.** `TestARoundedDoubleReadsAsItWasWritten` in `internal/sql/compat/fit_test.go`. The report's script was seen to
fail before the fix.

**Cost.** `WHERE price = 4.81` finds such a row, where MySQL may miss it.
