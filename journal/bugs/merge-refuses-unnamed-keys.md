# A merge is refused if each side has added another foreign key without a name

- **Grade:** 3
- **State:** open

**Found by** a model-run trial of editors' tasks.

**How it showed.** Both keys were called `roads_ibfk_1`, and the merge said that both sides had changed it.

**Cause.** Keys are merged by name.

**Fix.** None. Give one of them a name.

**Test.** The expected failure `TestUnnamedForeignKeysOfBothSidesAreKept`.

**Cost.** None.

**Weighed, or tried and failed.** Giving theirs the next free number [brought a dropped key back](renumbered-key-outlives-its-drop.md), and
was undone. A fix must pair keys by more than their names.
