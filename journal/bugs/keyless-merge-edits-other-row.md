# Without a primary key, a merge pairs rows by a unique column that was edited

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a model-run reading of a fix, and a comparison with 9cc68fa.

**How it showed.** An edit landed on another row, a deleted row returned, and one row became two. It came with the fix
of `k5-merge-gdal-table`, and was never released.

**Cause.** The first unique index by name stood in for the key, even beside another or with NULLs.

**Fix.** Only a table's one `NOT NULL` unique index does, or that of its `AUTO_INCREMENT` column. Otherwise rows have no
identity, and such merges are refused.

**Test.** "of several unique keys only that of AUTO_INCREMENT pairs rows, and one with NULLs never does" in
`internal/sql/server/testdata/keyless.txt`. It was seen to fail without the fix.

**Cost.** None.
