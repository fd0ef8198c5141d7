# A view that names its own database reads main, in a release and on a branch

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** `` `atlas/v1`.v `` gave main's rows.

**Cause.** The name `atlas.t` is resolved as in a statement.

**Fix.** In a view or a stored procedure, the name of its own database means the revision in which it was found
(`compat/home.go`).

**Test.** `TestAViewOfARevisionReadsThatRevision` in `internal/sql/compat/views_test.go`, which fails without the fix.

**Cost.** A view that is meant to read the default branch from every revision must name that branch.
