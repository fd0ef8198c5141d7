# The feed misses the values of a virtual column, and accepts a filter that can never match

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of history and the change feed, at 9cc68fa.

**How it showed.** A new or changed virtual column gave no rows. `ref=release/*` gave nothing, and the position moved
on.

**Cause.** No stored byte changes with a virtual column, and names were compared as they came.

**Fix.** Such a change of schema compares all rows. A pattern, or a name that cannot exist, gets 400.

**Test.** "a diff has the rows of a virtual column that is added or changed" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix. So was
`TestASelectionThatCanNeverMatchIsRefused` in `internal/node/httpapi/feedselection_test.go`.

**Cost.** None.
