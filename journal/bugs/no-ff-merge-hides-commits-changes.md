# A merge with `--no-ff` hid the changes of the merged commits

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** Autocommitted writes were merged with `--no-ff` into a main that had not moved. They vanished from `dolt_diff_T` and
`dolt_diff`.

**Cause.** Such a merge has the parents of a `dolt_commit` that owns those writes.

**Fix.** It now has a mark, in the bytes after its last field. A stored one is known by its usual message, and one of Dolt's also by lacking
those bytes. One that an earlier release made with `-m` has the very bytes of an owning commit, and still counts as one.

**Test.** `diffidentity.txt` in the scripts of `internal/sql/server`.

**Cost.** Such a merge is a landmark. Earlier releases and Dolt pass over the mark.
