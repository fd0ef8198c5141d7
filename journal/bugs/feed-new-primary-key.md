# The row feed pairs unrelated rows after the primary key changes, and a copy loses rows

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a test of the Dolt connector and the change feed, model-run, at 9cc68fa.

**How it showed.** After the key's columns were swapped, the feed gave 100 updates between unrelated rows, and a copy
kept 55.

**Cause.** A diff compared only the types of the two keys.

**Fix.** It compares their columns too.

**Test.** "rows are not paired across a change of the primary key's columns" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** None.
