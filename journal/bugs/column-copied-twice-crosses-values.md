# A merged new row has one column's value in another, after columns were replaced by copies

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [renamed-then-copied-column-loses-value](renamed-then-copied-column-loses-value.md), which widened it. 49fb151c refused these merges.

**How it showed.** Main replaced `a`, `b` and `a` again by copies, each time renaming the old column to `tmp` first. An older branch's row (31, 32) merged as (`NULL`, 31).

**Cause.** A copy is known by its values only if it still lives, so nothing led from the first `a` to the third. And the old `b`, by taking the name `tmp`, counted as that `a` too.

**Fix.** A refusal. The table clashes if a copy that was added under the old column's name has been dropped in its turn, or if another new column has taken its standing (`lostCopy` in `table/merge/lineage.go`).
A column that counts as only one other is paired first.

**Test.** `TestAColumnThatWasCopiedAsideAndCopiedAgainClashes` in `internal/sql/compat`, seen to fail.

**Cost.** Any change of that table on a branch from before the first copy clashes, and no winner settles it. That holds too if the copy was just dropped, and another column added.
