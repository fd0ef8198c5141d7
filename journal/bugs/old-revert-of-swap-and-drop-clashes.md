# After 49fb151c has reverted a swap of names and a `DROP TABLE`, an older branch clashes

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fix of [old-revert-of-reload-loses-renamed-column](old-revert-of-reload-loses-renamed-column.md), at
e6dac32e. 49fb151c merges it.

**How it showed.** Two columns exchanged their names, the table was dropped, and one revert undid it all. After the upgrade, an older branch's edit
was refused, and `--ours` left it out. A new row was merged with its two values exchanged.

**Cause.** A restored table that has no other names than the dropped one is paired by names. That release's revert has no line to correct this.

**Fix.** Where names and tags disagree after such a revert, the table clashes as a whole, so no value is misplaced or left out.
The clash stays, and names `--column`, with which the merge is right. By [the last rule of merges](../the-last-rule-of-merges.md), a needless clash gets no more inference.

**Tried and failed.** Pairing by tags merged it, but took a once-renamed column for a new one after the revert of a reload. Asking whether the dropped table
was a reload is untried.

**Test.** `TestAnUnmarkedRevertOfASwapAndADropTakesAnOlderEditOnceItsColumnsAreStated` in `internal/sql/server`. It also asserts that no values
change places, which was seen to fail without the refusal.

**Cost.** None.
