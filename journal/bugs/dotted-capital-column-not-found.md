# Some statements miss a column whose name has an İ

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** Functions, groups, joins, views and `CREATE TABLE ... SELECT *` over `İl` got error 1054.

**Cause.** That of [dotted-capital-is-not-dropped](dotted-capital-is-not-dropped.md). go-mysql-server has the same fault
in its own scopes.

**Fix.** In part. All those work now, and so do an index of such a name, such an alias in a query, and such a target of a joined
`DELETE`. In a database whose own name has an İ, the engine still fails, and changes nothing, on a column that is qualified by the
database, and on an `UPDATE` of a table with a generated column. To plan with that name in small letters could reach another database.
Such an alias is also still missed inside a view or a write.

**Test.** `TestADottedCapitalIsALetterLikeAnyOther` in `internal/sql/server/dottednames_test.go`.
`TestTheEnginesOwnScopesKnowADottedCapital` beside it is the expected failure.

**Cost.** None.
