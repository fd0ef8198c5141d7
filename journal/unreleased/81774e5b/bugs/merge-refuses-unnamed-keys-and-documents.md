# A merge is refused for two unnamed keys, or for a text that became JSON

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of the editors' tasks, before their release.

**How it showed.** Each branch added another foreign key without a name, and both were called `roads_ibfk_1`. Indexes with one first
column clashed likewise. And after `MODIFY tags JSON`, the value `{"a":1}` of an open branch did not fit.

**Cause.** Keys were merged by name. A value had to convert back to its own bytes, and the server prints `{"a": 1}`.

**Fix.** A generated name gives way to the next number. A text may [come back with the same meaning](../merging-rows-that-changed-shape.md#which-changes-of-type).

**Test.** `TestUnnamedKeysOfBothSidesAreKept` and `TestTextMergesIntoATypeThatSpellsItOtherwise` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** A renumbered foreign key is tested on all rows. A script that drops a key by its generated name must look that up after the merge.
