# RENAME TABLE log TO old, fresh TO log beside a writer leaves confirmed rows out of `old`, and puts them in the new table

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** Rows that landed during a swap of two tables ended up in the new, empty one.

**Cause.** Both tables had one schema, so the replay took the swap for a delete of all rows.

**Fix.** A table that is renamed or dropped goes into the footprint whole.

**Test.** `TestARenameOrADropSeesWhatLandedBeforeIt` in `internal/sql/server/rivals_test.go`. It was seen to fail
without the fix.

**Cost.** None.
