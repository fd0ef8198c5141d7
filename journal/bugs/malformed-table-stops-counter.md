# A malformed table on a scratch branch stops `AUTO_INCREMENT` on main

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test with altered pushes, at 9cc68fa. Dolt's own tables with a vector or a full-text index do
not cause it.

**How it showed.** Inserts on main failed while a branch had something else in that table's place.

**Cause.** A counter skips the values of every branch, and failed if it could not read one.

**Fix.** A table that is malformed has no values. Any other failure to read still fails the statement.

**Test.** `TestAMalformedTableOnOneBranchStopsNoCounter` in `internal/sql/server`. Seen to fail without the fix.

**Cost.** None.
