# A view that names its own database reads main, in a release and on a branch

- **Root:** 8
- **Grade:** 2
- **State:** open

**Found by** a model-run test of 9cc68fa.

**How it showed.** `` `atlas/v1`.v `` gave main's rows.

**Cause.** The name `atlas.t` is resolved as in a statement.

**Fix.** None yet.

**Test.** A case in `internal/sql/compat/differences_test.go`, an expected failure.

**Cost.** None.

**Tries that failed.** The mend rested on a parser for views: see [view-star-follows-table](view-star-follows-table.md).

**Known issue.** A view that names its table with its own database, as `atlas.t`, reads the default branch even in a tag or on
another branch. Leave the database out.
