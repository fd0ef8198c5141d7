# A new child gets another parent after its foreign key was pointed elsewhere

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run try of the fixes to merges. 10173b19 has it too.

**How it showed.** Main gave `towns` a key with other numbers and kept the old one as `old_id`, or loaded it anew as `cities`. It mended the roads and added their foreign key again. A branch's new road in Ayr merged into Bath.

**Cause.** The merge asked only whether the parent had been replaced or had lost a column, and not whether the child's columns still referred to it.

**Fix.** Each changed key's two ends are traced to the base. If one side's columns now refer to another table or other columns, the references that the other has added need a winner for the child.

**Test.** `TestAReferenceDoesNotCrossAKeyThatPointsElsewhere` in `internal/sql/compat`. The case that first showed it failed before.

**Cost.** Such references are refused even if the new parent has the same rows. A merge that changes a key opens the tables of all keys, which was not timed.

A parent that is emptied and filled again in another order, under the same definition, looks like an `UPDATE` of its rows. A reference then follows its key.
