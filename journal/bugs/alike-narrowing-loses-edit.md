# A merge loses an edit after both sides ran one migration to a type that rounds

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [alike-narrowing-is-refused](alike-narrowing-is-refused.md). No release had it.

**How it showed.** A price was 0.49. Both sides multiplied it by 100 and made it an `INT`, and one then set it to 0. The merge gave 49.

**Cause.** The merge converts the base to the new type, which made it 0. So the edit looked like no change.

**Fix.** If a value of the base does not convert back to what it was, the two sides must agree on it, or the table clashes (`refuseRoundedEdits` in `table/merge/base.go`).

**Test.** Three cases in `internal/sql/server/testdata/migratedalike.txt`, seen to fail without the fix.

**Cost.** The table also clashes if one side has edited such a value, or deleted its row, after a plain `MODIFY`. Without a primary key, so it does after any edit of that row.
That was 9 of 230 random merges of alike migrations which 49fb151c refused too, and none that it took.
