# An `ENUM` or a `SET` that is copied to a `BIT` column stores the bytes of its name

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of writes, as a lead, at 41a8bc7, and then a comparison with MySQL 9.6.

**How it showed.** `UPDATE t SET bits = e` stored 98 for the second member, `'b'`. MySQL stores 2.

**Cause.** The conversion to `BIT` took a member for a text.

**Fix.** It takes its number.

**Test.** `TestAMemberIsANumberInAColumnOfBits` in `internal/sql/compat/writes_test.go`, which fails without the fix.

**Cost.** None.
