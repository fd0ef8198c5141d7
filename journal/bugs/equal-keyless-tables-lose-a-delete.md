# A merge loses a delete if both sides dropped the column that told two rows apart

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges. 49fb151c has it too.

**How it showed.** A table without a primary key had `(1, 'a')` and `(1, 'b')`. Each side deleted another of them and dropped the second column.
The merge passed, and kept a row. An edit or a new copy was lost in the same way, also after a narrower type or the drop of a primary key.

**Cause.** The two tables were equal, and so were taken for one change, unless they had more distinct rows than the base.

**Fix.** The base is given the new schema, and compared with them (`rewrittenTwice` in `table/merge/keyless.go`). Their rows clash if there are more than
before, if only some of a set of equal rows are gone, or if there are new ones and fewer in all. Had both deleted the same row, the three
tables would be the same, so no result is sure.

**Test.** `internal/sql/server/testdata/migratedalike.txt`. Its six cases of this bug were seen to fail without the fix.

**Cost.** Such a merge rewrites the base's table. The same deletes on both sides clash too where they look like these, and need `--ours`.
