# A table that is rebuilt and swapped in has every row removed and added in its diff

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of a fix, and a comparison with 9cc68fa.

**How it showed.** Blame forgot all authors. It came with the fix of `feed-new-primary-key`, and was never released.

**Cause.** The keys' columns were compared by their tags alone.

**Fix.** A column that has replaced one of its name counts as the same, as in a merge.

**Test.** "rows are paired with those of a table that was rebuilt with the same key" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** None.
