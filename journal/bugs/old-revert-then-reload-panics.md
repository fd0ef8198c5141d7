# A merge fails with an internal error after a rebuild in one commit, and a reload

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of merges after an upgrade. 49fb151c reported a clash.

**How it showed.** One commit rebuilt a table with other rows, and the table was later dropped and created. The merge got error 1815.

**Cause.** `nameOfAside` looked at the table that had made way, and a rebuild in one commit leaves none.

**Fix.** It asks whether there is one.

**Test.** `TestATableThatWasRebuiltWithOtherRowsAndThenMadeAnewClashes` in `internal/sql/server`, seen to fail.

**Cost.** None.
