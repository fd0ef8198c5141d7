# A merge or a rename leaves a table and a view of one name, and the table can no longer be written

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** After a merge or a rename, `SHOW FULL TABLES` listed a name twice, and the table could not be
written.

**Cause.** Namesakes were sought among tables only, or among views only.

**Fix.** A new name of a table or a view must be free of both, and a merge that would bring the two together clashes.

**Test.** "a table and a view cannot get one name" in `internal/sql/server/testdata/mergeidentity.txt`. It was seen to
fail without the fix.

**Cost.** None.
