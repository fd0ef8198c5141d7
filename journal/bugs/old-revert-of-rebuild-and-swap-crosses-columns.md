# After 49fb151c's revert of a rebuild and a swap of names, a new row's values change columns

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [old-squash-of-rebuild-loses-renamed-column](old-squash-of-rebuild-loses-renamed-column.md), which brought it. No release had it.

**How it showed.** 49fb151c rebuilt a table, exchanged two names, and reverted it all. An older branch's row (52, 13) merged as (13, 52).

**Cause.** The merge now read that revert, which it used to leap, and paired its columns by their names.

**Fix.** If such a commit makes the table just what it was at the base, the first tags hold. Any other such revert whose names and tags disagree clashes (`weighFirstTags` in `table/merge/revivals.go`).

**Test.** `TestAnEarlierReleasesRevertOfARebuildAndOfRenamesCrossesNoColumns` in `internal/sql/server`, seen to fail.

**Cost.** If the table was also written before that range, the merge [is refused](reverted-rebuild-clashes-needlessly.md).
