# Some statements miss a column whose name has an İ

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** Functions, groups, joins, views and `CREATE TABLE ... SELECT *` over `İl` got error 1054.

**Cause.** That of [dotted-capital-is-not-dropped](dotted-capital-is-not-dropped.md). go-mysql-server has the same fault
in its own scopes.

**Fix.** In part. All those work now, and so does an index of such a name. What the engine resolves by itself still
fails, and changes nothing: an `UPDATE` or an upsert of a table with such a generated column, such an alias that is read
by its name, a column that is qualified by such a database, and such a target of a joined `DELETE`.

**Test.** `TestADottedCapitalIsALetterLikeAnyOther` in `internal/sql/server/dottednames_test.go`.
`TestTheEnginesOwnScopesKnowADottedCapital` beside it is the expected failure.

**Cost.** None.
