# A write that changes nothing gives position 0, so a retry reads the old value on a replica

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 9cc68fa.

**How it showed.** The second of two equal `UPDATE`s passed `@@relaychain_last_write` to a replica that lagged, and read
the old value.

**Cause.** Only a write that made an entry set the variable.

**Fix.** A transaction that set out to write raises it to the position that it read, also if it failed.

**Test.** `TestAWriteThatChangesNothingGivesThePositionThatItRead` in `internal/sql/server/lastwrite_test.go`. It was
seen to fail without the fix.

**Cost.** None.
