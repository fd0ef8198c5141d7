# `DROP PRIMARY KEY, ADD id AUTO_INCREMENT PRIMARY KEY` numbers the rows in a scrambled order

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of writes and schema changes beside MySQL 9.6, at 41a8bc7.

**How it showed.** The new keys followed the rows' hashes, where MySQL's follow the old key. `AUTO_INCREMENT = 1000` in
the same statement did not move the first of them.

**Cause.** The first clause left a table without a key, and the second numbered that. The numbering always began at 1.

**Fix.** The column is added before the old key goes, unless a clause between the two changes a column or frees its
name. It counts from the statement's `AUTO_INCREMENT = n`.

**Test.** `TestANewKeyNumbersTheRowsInTheOrderOfTheOldOne` in `internal/sql/compat/alterorder_test.go`, which fails
without the fix.

**Cost.** One more rewrite of the table, and an interim index.
