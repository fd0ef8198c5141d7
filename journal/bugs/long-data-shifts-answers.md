# After a parameter that is too large, the INSERT lands cut short, and each query gets the answer of the one before

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** An `INSERT` stored the last 1,000 bytes of its value, and each later query got the answer of the one
before.

**Cause.** An oversized packet was answered with an error before its command was known, and `COM_STMT_SEND_LONG_DATA`
has no answer.

**Fix.** The first bytes of such a packet are kept. An oversized piece fails the next execution, and an oversized
execution drops its pieces.

**Test.** `TestAPieceThatIsTooLargeFailsItsExecutionOnce` in `internal/sql/server/lost_test.go`. It was seen to fail
without the fix.

**Cost.** None.
