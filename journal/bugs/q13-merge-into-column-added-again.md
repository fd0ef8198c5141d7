# A merge puts the edits of a dropped column into a new one of the same name and type

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** One branch drops `note` and adds it again, and the other edits `note`. The merge succeeds, and the
new column has the edit.

**Cause.** A merge knows a column by its tag, and `NewTag` computes that from the names of the table and the column, so
that two branches which add the same column can merge. A table keeps no record of its dropped columns, and after the two
statements it can be, byte for byte, what it was before. So no comparison of the three tables can tell.

**Fix.** A merge, a preview, a revert and a cherry-pick read the commits between the base and each side
(`internal/sql/vcs/traces.go`). If only one side has dropped a column that it still has, a row in which the other side set
that column clashes, and `--ours` or `--theirs` settles it. A column that one `ALTER TABLE` drops and adds gets another
tag, so that its commit shows the drop. A column that a revert brings back, under the usual message, is the old one.
So is one that stood beside the old one and then took its name: a first try made that clash too, which undid
[an earlier fix](merge-drops-replaced-columns-values.md).

Other ways, which were weighed and not built:

- A tag that the table has never had. `ADD COLUMN` would read the whole history, and Dolt's own columns would keep theirs.
- A count of drops in the log, for `NewTag` to include. Two branches that run the same migration would get different tags
  and no longer merge.

A squash, and a cherry-pick of a range, hid the drop again, and the edit then went silently into the new column. Such a
commit now names the column in a line of its message (`internal/sql/vcs/origins.go`), which counts as a drop and outlasts
an amend or a further pick. Giving the column another tag there was weighed: the squashed branch would keep the old tag, and
its next change of schema would clash.

After `RENAME TABLE t TO old; CREATE TABLE t`, a merge or a revert put changes of the old table into the new one, and a delete
did nothing. The commits now show that a table with rows gave up its name and an empty one took it (`internal/sql/table/merge/aside.go`).
While that side still has the old table, each row that the other side changed clashes, unless the new table has a true copy of it.
A winner settles such a row in the new table. Moving the changes to `old` was weighed: a log's new rows are as likely meant for the name.
A first try kept those events without their order. It refused plain inserts after a migration by a copy had been rolled back, or had run on
both sides and one had dropped its backup, as an independent, model-run test found. They are now followed in turn, and a full copy counts as the old table.

A table that was dropped and created again still merged as a `DELETE` and an `INSERT`, so a new row 1 got the note that the other side had written
on the old row 1. To take each of its columns for a new one would make every edit clash with a table that was loaded from its own dump. Instead, once the commits
show that a name has passed to another table, two changes to a row are joined only if the new table has the base's row in their common columns. That also
covers a table that had rows when it took the name. A squash says so in a line of its message. A copy with another schema was known only by its number of
rows, and is now known by a digest of the common columns, which is taken only if the numbers agree.

**What no merge can see.** One commit of Dolt's that both drops and adds a column has the bytes of an `UPDATE`: with Dolt 2.3.0,
`dolt_hashof_table` is the same before and after the two statements if the column was empty. The same goes for one that drops a table and creates and fills it again.
[Tables](../../docs/reference/tables.md#merges) says so.

At first only a table with rows counted as dropped, so a `DELETE` or `TRUNCATE` before the drop hid it, as an independent, model-run test found.

**Test.** `TestAColumnThatIsAddedAgainGetsNoEditOfTheOldOne`, `TestAColumnThatASquashAddsAgainGetsNoEditOfTheOldOne` and their
neighbours in `internal/sql/compat/mergehistory_test.go`, and `internal/sql/server/mergehistory_test.go`.
One commit of Dolt's has [a file of its own](dolt-drop-add-merges-silently.md). Of the tests in
`internal/sql/compat/mergeaside_test.go`, all but those about a copy or a reload were seen to fail without their rule.

**Cost.** A merge takes time for each commit since its base: 0.26 s in all for 20,000 one-row commits, with the chunks in
memory. A merge that is tried again, and then keeps other writers off the branch, reads only the commits that overtook it.
While a table is set aside, a row that the other side inserted needs a winner, and a change of its schema is refused.
A migration that swaps in a copy with changed values clashes on the rows that the other side changed too.
