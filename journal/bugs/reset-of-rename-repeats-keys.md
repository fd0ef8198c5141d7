# Keys are generated again after a rename is reset, reverted or pushed

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of counters, at 10173b19.

**How it showed.** A table was renamed and got rows. After a reset to before the rename it generated the same keys, and the migration no longer merged.

**Cause.** A counter goes by a name. Other names were learnt only from live branches, and only `RENAME` passed a count on.

**Fix.** The log keeps [the names that have drawn](../auto-increment.md#a-tables-former-names) for each column's tag, and a draw passes over what was given under the others.
An independent, model-run test of that found the keys repeated if the same rename was run again, which dropped the counter. The tag now keeps that count.
It also found them repeated after a swap with another table was undone. Only a name that a table with the same tag has is now left out.

**Test.** "a reset to before a rename gives no value again" in `counters.txt` of `sql/server`, seen to fail. So did the two cases after it.

**Cost.** Two more properties for each such table, one of which each draw at a voter reads. `BenchmarkStatements/generated-key` took 249 to 321 µs in three runs,
against 252 to 303 before this and other changes, on a busy machine. Names that drew only under an earlier release are not recorded.
