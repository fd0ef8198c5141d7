# A prepared statement follows a later USE, and reads or deletes in the wrong database

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** A `DELETE` that was prepared in `scratch` deleted from `live` after `USE live`.

**Cause.** A prepared statement kept only its text and syntax tree.

**Fix.** It keeps the database too, which is the current one while it runs, in both protocols and on the fast path.

**Test.** `TestAPreparedStatementKeepsItsDatabase` in `internal/sql/server/lost_test.go`. It was seen to fail without
the fix. So was "EXECUTE works in the database of its PREPARE" in `testdata/prepared.txt`.

**Cost.** None.
