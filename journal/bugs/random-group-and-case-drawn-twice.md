# A simple `CASE`, `BETWEEN` and `GROUP BY` evaluate `RAND()` several times for one row

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of clients and SQL, at b8a9ce9. It is in 9cc68fa too.

**How it showed.** `SET arm = CASE FLOOR(RAND() * 3) WHEN 0 ... WHEN 1 ... WHEN 2 ... END` stored NULL in 30% of the rows. `GROUP BY` an alias of
`FLOOR(RAND() * 3)` gave groups with equal keys.

**Cause.** The engine evaluates the operand for each comparison, and a group's key again to show it.

**Fix.** A random operand is drawn once, in a first branch that is never taken. A random key of `GROUP BY` is refused if it is selected, with the advice
to compute it in a derived table. The first fix refused every such key, and so the idiom `GROUP BY IFNULL(g, UUID())` too. `HAVING` on a random alias draws again, and is left so: MySQL 9.6 does the same.

**Test.** `TestARandomOperandIsDrawnOnceForItsRow` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** Selecting a random key of `GROUP BY` gets error 1235.
