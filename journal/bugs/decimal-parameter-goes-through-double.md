# Adding a parameter to a DECIMAL or BIGINT column goes through a DOUBLE, and stores other digits

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** `nanos + ?` with '1' stored 1700000000123456768 for 1700000000123456790.

**Cause.** A parameter had the type in which it was sent, and a text among numbers is a `DOUBLE`.

**Fix.** A parameter that is wholly a number is exact in arithmetic, and beside a number in `COALESCE`, `CASE`,
`GREATEST` and their kin.

**Test.** `TestAnAmountThatIsSentAsATextIsExact` in `internal/sql/compat/fit_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
