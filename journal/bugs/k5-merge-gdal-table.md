# A merge of a table that has a unique id and no primary key keeps the losing side's row

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of merges, at 9cc68fa.

**How it showed.** `--ours` kept the other side's edit of a row that we had deleted. If both had edited it, no flag
could finish the merge.

**Cause.** Such a table stores a row under its hash, so an edit is a delete and an unrelated insert.

**Fix.** The one `NOT NULL` unique index stands in for the primary key. Without one, a side cannot lose a row
if it has also added one.

**Test.** The scripts of `internal/sql/server/testdata/keyless.txt`. They were seen to fail without the fix.

**Cost.** None.
