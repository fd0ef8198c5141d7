# A merge is refused if each side has added another foreign key without a name

- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of editors' tasks.

**How it showed.** Both keys were called `roads_ibfk_1`, and the merge said that both sides had changed it.

**Cause.** Keys were merged by name.

**Fix.** Keys whose names end in `_ibfk_N` are paired by their definitions, or else by their columns (`table/mergekeynames.go`). Names are merged
afterwards, and a key of theirs whose number is taken gets a free one.

**Test.** `TestUnnamedForeignKeysOfBothSidesAreKept` and `TestLaterMergesKnowAKeyThatHasAnotherNumber`, both seen to fail, and
`TestEqualUnnamedKeysAreDroppedOneByOne`.

**Cost.** A merge can change such a key's number.

**Tried and failed.** Renumbering alone [brought a dropped key back](renumbered-key-outlives-its-drop.md).
