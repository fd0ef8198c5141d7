# A sort computes its key at each comparison

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of spatial queries.

**How it showed.** `ORDER BY ST_Distance(...) LIMIT 3` took six times as long as measuring each row once.

**Cause.** The engine's sort evaluates the keys of both rows whenever it compares them.

**Fix.** Our own sort keeps each row's keys (`internal/sql/compat/execution/sorts.go`). See [tags and scans](../tags-and-scans.md).

**Test.** `TestASortComputesEachKeyOnce` in `internal/sql/engine`.

**Cost.** A kept row takes more memory, which is counted. Every key is computed for every row, so a later key can now fail where no rows tie.
