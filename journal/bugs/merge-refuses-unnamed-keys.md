# A merge is refused if each side has added another foreign key without a name

- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of editors' tasks.

**How it showed.** Both keys were called `roads_ibfk_1`, and the merge said that both sides had changed it.

**Cause.** Keys were merged by name.

**Fix.** Keys whose names end in `_ibfk_N` are paired by their definitions, or else by their columns (`table/merge/keynames.go`). Names are merged
afterwards, and a key of theirs whose number is taken gets a free one.

**Test.** `TestUnnamedForeignKeysOfBothSidesAreKept` and `TestLaterMergesKnowAKeyThatHasAnotherNumber`, both seen to fail, and
`TestEqualUnnamedKeysAreDroppedOneByOne`.

**Cost.** A merge can change such a key's number.

**Tried and failed.** Renumbering alone [brought a dropped key back](renumbered-key-outlives-its-drop.md).

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** a model-run trial of the editors' tasks, before their release.

**How it showed.** Each branch added another foreign key without a name, and both were called `roads_ibfk_1`. Indexes with one first
column clashed likewise. And after `MODIFY tags JSON`, the value `{"a":1}` of an open branch did not fit.

**Cause.** Keys were merged by name. A value had to convert back to its own bytes, and the server prints `{"a": 1}`.

**Fix.** A generated name gives way to the next number. A text may [come back with the same meaning](../unreleased/81774e5b/merging-rows-that-changed-shape.md#which-changes-of-type).

**Test.** `TestUnnamedKeysOfBothSidesAreKept` and `TestTextMergesIntoATypeThatSpellsItOtherwise` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** A renumbered foreign key is tested on all rows. A script that drops a key by its generated name must look that up after the merge.
