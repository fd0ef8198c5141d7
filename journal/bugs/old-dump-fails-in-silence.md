# A `mariadb-dump` that outlives `max_transaction_age` fails with no message

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of dumps, at db34dfc.

**How it showed.** The dump stopped between two tables with exit code 2, and printed nothing.

**Cause.** The next statement after the rollback got error 1213. That was `SET SESSION character_set_results`, whose
failure the tool does not print.

**Fix.** A `SET` that reads no data and does not concern the transaction succeeds, and the next other statement gets the
error, which the tool prints.

A dump that stops reading in the middle of a table is still disconnected, since no error can pass rows that it does not
take. The node now logs that.

**Test.** `TestTheEndOfAnOldTransactionIsNotToldToASetting` in `internal/sql/server/longdumps_test.go`.

**Cost.** None.
