# `ALTER`s that cancel out, on a table of 9cc68fa with a `TIME`, clash with another branch's drop or rename

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of upgrades, as a lead.

**How it showed.** The merge was refused: "one side dropped it and the other changed it".

**Cause.** The first `ALTER TABLE` adds [the note of the type](dolt-index-strips-unsigned.md), so the table's bytes differ for good.

**Fix.** Against a drop or a rename, a table counts as unchanged if only the spelling of its schema differs.

**Test.** `TestATableThatOnlyGotTheNotesOfItsTypesMayBeDroppedByTheOtherSide` in `internal/sql/table/merge/respelt_test.go`, which fails
without the fix.

**Cost.** None.
