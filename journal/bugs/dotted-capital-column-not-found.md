# Some statements miss a column whose name has an İ

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** Functions, groups, joins, views and `CREATE TABLE ... SELECT *` over `İl` got error 1054.

**Cause.** That of [dotted-capital-is-not-dropped](dotted-capital-is-not-dropped.md). go-mysql-server has the same fault
in its own scopes.

**Fix.** All those work, and so do an index of such a name, such an alias in a query or a write, and such a target of a joined `DELETE`.

In a database whose own name has an İ, the engine missed a column that was qualified by the database. It qualifies a generated column and one
with `ON UPDATE` itself, so their tables took no `UPDATE`. That qualifier is now left out (`naming/dottednames.go`).

Error 1235 refuses what is left, and asks for another alias: a view or a `CREATE TABLE ... SELECT` that reads such an alias, and a column that
the engine misses among namesake tables of two databases.

**Test.** `internal/sql/server/dottednames_test.go`.

**Cost.** None.
