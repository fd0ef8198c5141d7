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

History that no longer has the drop cannot tell of it: after a squash or an amend, or in one commit of Dolt's that both
drops and adds, the change is the same as an `UPDATE` of the column, and merges as that. A table that is dropped and
created again merges as a `DELETE` and an `INSERT`, so that one which is loaded from a dump still merges.

**Test.** `TestAColumnThatIsAddedAgainGetsNoEditOfTheOldOne` and its neighbours in
`internal/sql/compat/mergehistory_test.go`, and `internal/sql/server/mergehistory_test.go`.

**Cost.** A merge takes time for each commit since its base: 0.26 s in all for 20,000 one-row commits, with the chunks in
memory. A merge that is tried again, and then keeps other writers off the branch, reads only the commits that overtook it.
