# A merged new row loses its value if a column of only NULLs was replaced by a copy, and renamed

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes of merges, at 67d19667. 49fb151c has it too.

**How it showed.** A column was NULL in all of main's rows. Main replaced it by a copy, and renamed it before or after. An older
branch's new row had a value there, and merged with NULL. Without the rename that merge is refused. It showed in 16 of 2,003 random
histories with many copies.

**Cause.** By reading: a column of only NULLs never counts as copied, so this looks like a plain drop. The rule that refuses a dropped
column's namesake compares only the first name with the last.

**Fix.** By [the last rule of merges](../the-last-rule-of-merges.md), a value in a lost column clashes if any column was gained. `--column` carries it over.

**Test.** `TestANewRowKeepsItsValueInAColumnOfNullsThatWasCopiedAndRenamed` in `internal/sql/server`, which was an expected failure.

**Cost.** After an `ADD` and an unrelated `DROP`, a new row with a value in the dropped column clashes too.
