# A token outlives the admin who made it, and nothing lists it

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** An admin made a token for a year and was removed. The token still joined.

**Cause.** Nodes stored nothing of a token.

**Fix.** A token is recorded in the log with its maker, and is valid only while that account has been an admin with the
same password. `token --list` shows them. See [the design](../decisions-in-the-log.md).

**Test.** `TestATokenEndsWithItsMakersRight` in `test/operations/decisions_test.go`. It fails on the program of 9cc68fa.

**Cost.** Making a token is a write.
