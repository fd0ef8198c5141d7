# After both sides give a text another type, a delete or an edit of that column refuses the table

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of the fix of [alike-narrowing-loses-edit](alike-narrowing-loses-edit.md), which brought it. 49fb151c refuses these merges too.

**How it showed.** Both sides made `'1.5'` a `DECIMAL(8,2)`, or a text `JSON`, a time or `BINARY`. One deleted the row. The merge said that the type does not hold the value exactly.
That was 148 of 1,304 such merges.

**Cause.** `roundedAmong` converts the value back and compares bytes, so another spelling counts as rounding.

**Fix.** None was tried. It needs a test of equal meaning for each pair of types. Undoing the other fix would lose edits again. `--column` does not help, since no pairing is in doubt.

**Test.** The expected failure `TestADeleteMergesAfterBothSidesGaveValuesAnotherSpelling` in `internal/sql/server`.

**Cost.** None.
