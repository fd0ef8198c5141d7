# A lookup by key that names a large column many times ends the node

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** `SELECT b, b, ...` with 200 columns of 30 MB made a row of 6 GB on the fast path.

**Cause.** The fast path has no share of the guard on memory, and the room for large values counts one value for each
statement.

**Fix.** Each load of a large stored value, and each growth of a row past its first large value, checks the heap's room
first.

**Test.** `TestARowOfManyLargeValuesIsStopped` in `internal/sql/server/memory_test.go`. It was seen to fail without the
fix.

**Cost.** A lookup of a large value gets 3170 on a node that is near its limit.
