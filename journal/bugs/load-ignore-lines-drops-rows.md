# LOAD DATA ... IGNORE 1 LINES silently drops data rows after a header with a stray quote or space

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** Four of five rows were missing after a header with a space behind its last quote.

**Cause.** An ignored line was parsed as a record.

**Fix.** It is passed over up to its end, whatever quotes and prefixes it has.

**Test.** `TestLoadData` in `internal/sql/server/load_test.go`. The test as a whole was seen to fail on the code of
9cc68fa.

**Cost.** None.
