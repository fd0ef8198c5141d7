# A revert is taken to bring back the wrong one of two columns of one name

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 34803198. 49fb151c has it too.

**How it showed.** A column was dropped, added and dropped, and a revert of all three restored the first. A merge put an edit of the second into it.
So it did after a revert of the first drop alone, and a column that came back in the place of its copy was taken for the copy.

**Cause.** Both have one tag, and a revert does not show how far back it went. The latest was assumed.

**Fix.** A revert follows the way from the commit that it restores, and so knows each column. Where a merge would assume another, it writes a line
`Brought back:` (`table/merge/revivals.go`). A column that gets its name back by a revert no longer counts as a copy.

**Test.** `internal/sql/server/testdata/revivals.txt`, seen to fail without the fix.

**Cost.** A revert that restores a column reads the commits since then that added, dropped or renamed one. The reverts of Dolt and of earlier releases have
no such line, and count as restoring the latest, which [is an open bug](unmarked-revert-tells-too-little.md).
