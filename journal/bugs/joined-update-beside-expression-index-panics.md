# A joined `UPDATE` on an expression fails beside an index on one

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run try of the fixes to merges and definitions. 10173b19 has it too.

**How it showed.** `UPDATE u JOIN o ON LOWER(o.n) = LOWER(u.n)` got error 1815 if either table had an index on an expression.

**Cause.** The search for a key read the index's expression from the table's projections, which are empty in an `UPDATE`.

**Fix.** Such an index is then not chosen.

**Test.** `TestAJoinedUpdateMayCompareWhatAnIndexComputes` in `internal/sql/compat`, seen to fail.

**Cost.** That join cannot use the index.
