# A schema change in a Dolt clone strips `UNSIGNED` and places from the table's other columns

- **Root:** 4
- **Grade:** 2
- **State:** partly fixed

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

**What is left.** Dolt's merge compares two columns by name, tag, type as it prints that, default and nullability
(`Column.Equals`), and keeps its own if those agree. None of them can carry the note. So it drops a change of nothing but the
attributes that it merges in. And a `TIME` that 9cc68fa stored has no note until its table is altered. Adding it with the
first write of a row would show as a change of schema on the nodes that are not upgraded yet.

**Test.** `TestTypesOutlastWhatDoltDoesToTheirTable` in `test/dolt/attributes_test.go` runs Dolt, and
`TestATypeOutlastsDoltsPrintingOfIt` in `internal/sql/table/layout/typenote_test.go` needs none. Both fail without the notes.
`TestAChangeOfAnAttributeOutlastsAMergeInAClone` and `TestATimeOfAnEarlierReleaseIsTheSameColumn` beside them are the expected
failures.

**Cost.** Dolt and earlier releases show the note in the column's comment.

**Known issue.** A `dolt pull` or merge in a clone that has changed a table undoes a `MODIFY` from the other side that changed
only a column's `UNSIGNED`, the places of a `DOUBLE(8,2)`, or `TIME` to or from `TIME(6)`. Pull such a change before editing the
table. It also makes `TIME(6)` of a `TIME` from release 9cc68fa, unless the table was altered since the upgrade and before the
clone's last pull.
