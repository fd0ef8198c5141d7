# A dump cannot be loaded if a view was written with a comment, and later views are left as stand-ins that give NULL

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** The load stopped with error 1064.

**Cause.** Dump tools put the view's text inside a comment.

**Fix.** `SHOW CREATE VIEW` leaves comments out.

**Test.** `TestAViewIsShownWithoutItsComments` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen
to fail on the code of 9cc68fa.

**Cost.** None.
