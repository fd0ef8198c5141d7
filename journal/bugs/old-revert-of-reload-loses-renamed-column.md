# A reload that 49fb151c reverted makes a once-renamed column count as a new one

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [reverted-drop-swaps-columns](reverted-drop-swaps-columns.md). No release had it.

**How it showed.** An older branch clashed on each value in that column, and `--ours` left out its rows.

**Cause.** The reload gave the column the tag of its present name, and the revert restored that of its first. The two were paired by tags.

**Fix.** A restored table is paired by names if it has no others than the dropped one. And a column that an unmarked revert gives its first tag is that column.

**Test.** `TestAnUnmarkedRevertOfAReloadKeepsAColumnThatWasOnceRenamed`, seen to fail without the fix.

**Cost.** [An old revert of a swap of names and a drop](old-revert-of-swap-and-drop-clashes.md) clashes.
