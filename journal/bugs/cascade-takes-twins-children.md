# Deleting the parent `'Maße'` cascades to the children of the parent `'Masse'`

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at 5e2b6576.

**How it showed.** 9cc68fa and Dolt let both into a unique key under `utf8mb4_0900_ai_ci`. After the upgrade, a `DELETE`
of one by its id removed the children of both, an `UPDATE` moved them, and a `REPLACE` removed both parents.

**Cause.** The [fix of `'ß'`](q12-sharp-s-is-not-ss.md) made a search for children find every spelling. Keys that differ
in trailing spaces had the same fault.

**Fix.** A child that is spelt as another parent is belongs to that parent, and no action touches it (`belongsToTwin` in
`table/finder.go`). A `REPLACE` that would remove a row with a twin gets error 1235 (`table/twins.go`).

**Test.** `TestAWriteToARowLeavesItsTwinAndThatOnesChildren` in `internal/sql/table/twins_test.go`.

**Cost.** A `REPLACE` searches once more for each row that it removes, under such a collation.
