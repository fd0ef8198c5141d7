# A squash hid that a table was set aside

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** A branch renamed a table, created it anew and inserted a row, and was squashed. Another branch's delete then merged, and
deleted nothing.

**Cause.** A table counted as begun anew only if a commit showed it empty.

**Fix.** A squash states the origin of each table that its step does not show, and the [lineage](../which-column-is-which.md) takes a table
that is created in a living one's place as begun anew.

**Test.** `TestATableStaysSetAsideByEachRoute`.

**Cost.** More lines in the message of such a squash.
