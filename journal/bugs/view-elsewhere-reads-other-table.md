# `CREATE VIEW other.v` reads the tables of `other`, and not those of the current database

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of the leads on SQL, at 9cc68fa.

**How it showed.** The view gave the rows of its own database's table of that name.

**Cause.** The text is checked in the current database, and read in the view's.

**Fix.** A view that is made in another database than the current one must name the database of each table, or gets
error 1235 before anything is stored.

**Test.** `TestAViewKeepsTheColumnsThatItWasMadeWith` in `internal/sql/compat/views_test.go`, which fails without the
fix.

**Cost.** That rare form is refused.
