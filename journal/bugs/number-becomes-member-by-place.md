# `MODIFY` from an integer to an `ENUM` goes by the member's place

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** 10,000 generated `ALTER TABLE` statements beside MySQL 9.6.

**How it showed.** `MODIFY n ENUM('0', '1', '2')` made `'0'` of 1, and `'1'` of 2.

**Cause.** The number was stored as an `INSERT` would store it. MySQL copies it as a text.

**Fix.** A member of that name comes first, and then the place.

**Test.** `TestANumberBecomesTheMemberOfItsName` in `internal/sql/compat/alterdependents_test.go`.

**Cost.** None.
