# A merge is refused if each side has added another foreign key without a name

- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of editors' tasks.

**How it showed.** Both keys were called `roads_ibfk_1`, and the merge said that both sides had changed it.

**Cause.** Keys were merged by name.

**Fix.** A generated name gives way to the next free number. If both keys also made an index, both sides have changed the table's schema,
which [does not merge](../../docs/reference/tables.md#merges). Nor does an edit of a text that the other side has made JSON.

**Test.** `TestUnnamedForeignKeysOfBothSidesAreKept`, seen to fail.

**Cost.** A renumbered key is tested on all rows. A script that drops a key by its generated name must look that up after the merge.
