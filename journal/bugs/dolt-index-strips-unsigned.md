# A schema change in a Dolt clone strips `UNSIGNED` and places from the table's other columns

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of writes and schema changes beside MySQL 9.6, at 41a8bc7.

**How it showed.** After `CREATE INDEX` in a clone and a push, a `DECIMAL(8,2) UNSIGNED` took -15 on the primary, and a
`DOUBLE(8,2)` kept 1.239.

**Cause.** [Those attributes](number-attributes-ignored.md) are the end of a column's stored type, which Dolt prints
anew whenever it writes a schema.

**Fix.** Dolt keeps a column's comment through every merge and schema change, until that column is declared again. So a
type that Dolt cannot print is stored a second time, as a note at the end of the comment, and read from there
(`internal/sql/table/layout/typenote.go`). SQL shows the comment without the note. A `MODIFY` in Dolt replaces the comment,
so a wanted change still arrives. Schemas that differ only in the notes, or in Dolt's printing, count as the same, so a merge
in a clone is no longer a change of schema for later merges and transactions.

**Tries that failed.** A push in which a column had lost its attributes was refused. That
[refused everyday pushes](push-guard-refuses-everyday-pushes.md), since Dolt also writes the schema in each three-way merge of
a table's rows. Two more ways were weighed and not built. A commit of the node's own after the push would move the branch under
the pusher, and could not tell an erasure from a wanted change. Bits of the column's tag would outlast a wanted `MODIFY`, and a
change of them would make the column another one to a merge.

**A change of the attributes alone** was left at first. Dolt's merge compares two columns by name, tag, type as it prints that, default and nullability
(`Column.Equals`), and keeps its own if those agree. None of them can carry the note. So it drops a change of nothing but the
attributes that it merges in. [A push with such a merge is now refused](../checking-a-push.md), and the error gives the repair. A `TIME` that
9cc68fa stored gets its note with the table's next write. Until a clone has pulled that, its merge makes a `TIME(6)` of the column, which loses no value.

**Test.** `TestTypesOutlastWhatDoltDoesToTheirTable` in `test/dolt/attributes_test.go` runs Dolt, and
`TestATypeOutlastsDoltsPrintingOfIt` in `internal/sql/table/layout/typenote_test.go` needs none. Both fail without the notes.
`TestAChangeOfAnAttributeOutlastsAMergeInAClone` and `TestATimeOfAnEarlierReleaseIsTheSameColumn` beside them were the expected
failures. `TestAPushIsRefusedOnlyWhileAMergesLossOfATypeStands` in `internal/sql/server/pushed_test.go` needs no Dolt.

**Cost.** Dolt and earlier releases show the note in the column's comment.
