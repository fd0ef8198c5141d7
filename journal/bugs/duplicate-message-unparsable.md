# The messages for duplicate and foreign keys are not the ones that drivers parse

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** Sequelize could not tell which key had failed.

**Cause.** The messages were the engine's.

**Fix.** Clients get MySQL's words for duplicate and foreign keys.

**Test.** `TestErrorsAboutKeysHaveTheWordsThatDriversParse` in `internal/sql/compat/writes_test.go`. The test as a whole
was seen to fail on the code of 9cc68fa.

**Cost.** None.
