# A blank text stops the writes that compare its column with a number

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run try of the fix, at fc8fcf34. It was in no release.

**How it showed.** One `' '` made `DELETE ... WHERE lanes > 2` fail with error 1292.

**Cause.** Comparisons had begun to [read texts as arithmetic does](../one-type-for-two-numbers.md), which warned of all but the empty one. MySQL spares all blanks.

**Fix.** So do both now.

**Test.** `TestABlankTextIsZeroWithoutAWarning` in `internal/sql/compat`.
