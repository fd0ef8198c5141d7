# An `OR` of plain conditions on a composite index fails with "overlapping ranges"

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL. It is in 9cc68fa too.

**How it showed.** With `KEY (a, b)`, `WHERE a IN (3, 5) OR b IN (3, 6) OR a = 0 OR (a IN (2, 3, 5, 6) AND b = 0)` got error 1105.
So did about one in 230 random `OR`s of four or more terms, depending on the constants.

**Cause.** The engine's tree of ranges misses an overlap, and its own check then fails the statement.

**Fix.** After that error the index is chosen again without the `OR`s, which are tested on each row (`compat/overlappingranges.go`).

**Test.** `TestAnOrWhoseRangesOverlapIsAnswered` in `internal/sql/compat`. Of 4,000 generated conditions, all agreed with MySQL, and 5 had failed.

**Cost.** Such a statement scans the table, unless it has another condition that an index serves.
