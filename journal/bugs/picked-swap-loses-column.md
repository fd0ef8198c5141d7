# A picked rename of a scratch table discarded that table

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes since 49fb151c. No release had it.

**How it showed.** Main had once built `roads_new` and renamed it to `roads`. A branch migrated through the same name, and its commits were
picked in order. The pick of the rename succeeded, dropped `roads_new`, and left `roads` as it was.

**Cause.** The [lineage](../which-column-is-which.md) knows a table that was created since the fork by its first name. So both of main's
tables counted as the base's `roads_new`, and the rename looked done already.

**Fix.** Tables that each line created pair under different names only if neither has a namesake to pair with, and the side's has had all
the columns of the base's. That pick is refused again, since both lines have replaced `roads`.

**Test.** `TestAPickedSwapKeepsItsTableThoughTheScratchNameWasUsedBefore`, `TestAPickedRenameOntoATableThatOnceHadThatNameIsRefused` and
`TestAPickedSwapOfATableThatWasNotPickedIsRefused`.

**Cost.** None.
