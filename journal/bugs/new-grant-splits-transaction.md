# Giving a user one more grant drops the first half of its open transaction, and the second half is autocommitted

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** After an added grant, a statement got 1227, and the rest of the transaction was autocommitted.

**Cause.** A change of rights ended the transaction with the number of an ordinary refusal.

**Fix.** It is reported as 1213, to the next statement that runs. See [the design](../one-state-for-a-transaction.md).

**Test.** `TestANewGrantEndsATransactionWith1213` in `internal/sql/server/lost_test.go`. It was seen to fail without the
fix.

**Cost.** The error number changes from 1227 to 1213.
