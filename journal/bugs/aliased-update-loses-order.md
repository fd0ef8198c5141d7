# UPDATE of a table with an alias loses its ORDER BY, and with LIMIT changes the wrong rows

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `price` is an indexed DECIMAL, with 10, 20 and 30. Run `UPDATE bids AS b SET won = 1 WHERE price > 0
ORDER BY price DESC LIMIT 1`. Or `... WHERE id > 0 AND lot > 0 ORDER BY id DESC LIMIT 1`, with an index on `lot`. The
lowest bid wins. The plan has no sort, and reads the index forwards. Without the alias it is right. It needs a condition
on an indexed column that stays as a filter: a DECIMAL, an ENUM, a quoted number, or a second index.

**Cause.** At 9cc68fa: internal/sql/compat/writesearch.go:64 chooses an index, turns it round, and drops the sort. The
engine then runs `optimizeJoins` again (sql/analyzer/node_batches.go:90). Under an alias that chooses an index anew,
with no direction.

**Fix.** Once the index of a write is chosen, its filter goes below the alias, where the engine does not choose again
(`settleSearch`).

**Test.** `TestAnOrderIsLeftToAnIndexOnlyWhereThatKeepsTheRows` in `internal/sql/compat/planner_test.go`. Its cases were
seen to fail against the program of 9cc68fa.

**Cost.** None.
