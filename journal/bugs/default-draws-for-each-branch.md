# A default's `CASE` draws its random operand for each branch

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run try of the fixes to SQL and to the erasure. 10173b19 has it too.

**How it showed.** `DEFAULT (CASE FLOOR(RAND() * 3) WHEN 0 ... WHEN 1 ... WHEN 2 ... END)` left 30% of the rows NULL. In queries, so did `UUID_SHORT()` and a subquery with `RAND()` as the operand.

**Cause.** The correction worked on plans, and a default is in none. It looked for no subquery within an operand, and the engine spells the name of `UUID_SHORT` alone in capitals.

**Fix.** Definitions get the same correction, which looks into subqueries and compares names without case.

**Test.** `TestARandomOperandIsDrawnOnceForItsRow` in `internal/sql/compat`.
