# With one table on two branches and no aliases, sums, groups and upserts read the wrong branch

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** Compare two branches by full names: ``SELECT SUM(`atlas/main`.roads.metres),
SUM(`atlas/edit`.roads.metres) FROM `atlas/main`.roads JOIN `atlas/edit`.roads ON ...``. Also GROUP BY a column of each;
``SELECT `atlas/edit`.roads.*``; and an upsert from one into the other with ``LEAST(`atlas/main`.roads.metres,
`atlas/edit`.roads.metres)``. 30 and 30, so the branches seem equal. Both group columns show main's value. The star
gives both tables' columns. The upsert stores 110 and 120. Two databases do the same.

**Cause.** At 9cc68fa: The engine knows aggregates, group columns and stars by their text, which lacks the database.
internal/sql/compat/alikecalls.go:39 tells calls apart only if they have a text or a parameter, and jointargets.go:21
guards only joined writes.

**Fix.** Tables of one name from different databases are given aliases (`namesakes.go`).

**Test.** `TestTablesOfOneNameAreToldApart` in `internal/sql/compat/names_test.go`. Its cases were seen to fail against
the program of 9cc68fa.

**Cost.** A result's column names its table as `roads#1`.
