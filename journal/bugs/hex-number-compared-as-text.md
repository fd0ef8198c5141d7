# A hexadecimal literal does not equal its number, so a DELETE that tests a flag removes every row

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** The flags are 16, 17 and 0. Select `WHERE flags = 0x10`, or `WHERE flags IN (0x10, 0x11)`. Or `DELETE
FROM roads WHERE flags & 0x10 <> 0x10`. Neither `SELECT` finds the rows. The `DELETE` removes all three, with no error.

**Cause.** At 9cc68fa: internal/sql/compat/arithmetic.go:101 restates such a literal as a number only beside an
arithmetic operator, in a cast or in a function of numbers. In `=`, `<`, `IN`, `BETWEEN`, `CASE` and `NULLIF` it stays
bytes, which are read as digits.

**Fix.** A hexadecimal operand of a comparison is marked in the syntax, and becomes a number if the other side is one
(`hexnumbers.go`). That holds in checks and generated columns too.

**Test.** `TestAHexLiteralIsANumberBesideOne` in `internal/sql/compat/comparednumbers_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
