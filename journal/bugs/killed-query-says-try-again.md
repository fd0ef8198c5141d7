# A statement that is killed while it waits for its position gets error 1297, "safe to try again"

- **Root:** 5
- **Grade:** 3
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** A killed statement got 1297, "safe to try again".

**Cause.** The wait for a position wraps the cancellation in its own error.

**Fix.** A statement whose own context was cancelled reports 1317 in place of 1297.

**Test.** `TestAStatementThatIsKilledWhileItWaitsIsNotInvitedAgain` in `internal/sql/server/lost_test.go`. It was seen
to fail without the fix.

**Cost.** None.
