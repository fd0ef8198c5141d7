# A delete beat an edit whose value later became the default

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** Main added a column, set one row to 'asphalt', and made that the default. A branch's delete of that row merged without a
clash.

**Cause.** The base's row got today's default in the added column, and so looked like ours.

**Fix.** The [lineage](../which-column-is-which.md) keeps the default with which a column was added, and a squash states it. A column that
was dropped and added again starts from its default too, so writing the old value there is an edit.

**Test.** `TestOnlyTheFirstDefaultOfAnAddedColumnIsNoEdit`.

**Cost.** One more line in the message of such a squash.
