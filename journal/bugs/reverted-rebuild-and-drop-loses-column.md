# After the revert of a rebuild and a `DROP COLUMN`, a merge drops a new row's value

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges. No release had it.

**How it showed.** A migration copied a table, swapped it in and dropped a column, and was reverted as a whole. An older branch's new row clashed. Once that column
had been renamed, the row merged with `NULL` in it.

**Cause.** The rebuild gave the column another tag, and the revert its first. Dropped columns were sought only by their last.

**Fix.** The revert names the last tag in a second line `Brought back:` (`table/merge/revivals.go`). For an unmarked one, a merge also goes by the first tags.

Random histories of renames, drops, rebuilds, reloads and reverts were compared with a model. Of 3,744 merges across those made here, none is wrong. Of 5,511 across those made by
49fb151c, 161 were wrong, and 36 [still are](unmarked-revert-tells-too-little.md). Some [clash needlessly](reverted-rebuild-clashes-needlessly.md).

**Test.** `TestARevertBringsBackAColumnThatWasDroppedAfterARebuild` in `internal/sql/compat`, and `TestAnUnmarkedRevertOfARebuildGivesColumnsTheirFirstTagsBack`
in `internal/sql/server`, both seen to fail.

**Cost.** One more line in such a message.
