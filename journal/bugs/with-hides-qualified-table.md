# A WITH takes the place of a table of the same name in another database or branch

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `WITH roads AS (SELECT * FROM roads WHERE id < 5) SELECT * FROM roads UNION ALL SELECT * FROM
survey.roads`, where `survey` is another database. Or use `survey.roads` in the subquery of a `DELETE`. The `WITH`'s
rows twice, and none of `survey`'s. The `DELETE` removes the row that it should keep, and keeps the other.

**Cause.** At 9cc68fa: go-mysql-server, sql/planbuilder/from.go:297, looks the name up among the `WITH`s without regard
to its database or `AS OF`. internal/sql/compat does not correct it.

**Fix.** A WITH that shares its name with anything else in the statement is renamed, with the references that mean it
(`withnames.go`).

**Test.** `TestAWithHidesOnlyTheTableOfItsBareName` in `internal/sql/compat/names_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
