# A new row clashes if a column had a dropped one's name for a while

- **Grade:** 3
- **State:** fixed

**Found by** a model-run comparison of random histories of columns with 49fb151c, which merged these rightly. No release had it.

**How it showed.** One side dropped `b`, renamed `a` to `b`, and then renamed it again or reverted that. The other side's new row clashed, in 6 of 1,359 merges.

**Cause.** A column that takes a dropped one's name may be its copy, so a new row may lose the dropped value only if it has one for that heir. The merge sought the heir by that name.

**Fix.** The lineage says which column the heir is (`doubtfulColumn` in `table/merge/lineage.go`).

**Test.** `TestAColumnThatOnceHadADroppedOnesNameKeepsANewRowsValue` in `internal/sql/compat`, seen to fail. None of 944 random merges now clashes where 49fb151c was right.

**Cost.** None. A new row with a value in the dropped column and `NULL` in its heir still clashes, on purpose. 49fb151c left that value out.
