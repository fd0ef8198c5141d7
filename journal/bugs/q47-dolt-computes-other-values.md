# Dolt computes other values from a clone, and pushed rows skip checks

- **Root:** 4
- **Grade:** 3
- **State:** open

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** Dolt rounds a 19-digit number in JSON, also in a generated column that it can push back. It does not test the
checks of a table with a virtual column.

**Cause.** Those are Dolt's own computations. A push is taken as the commits that it has, and their rows are not tested.

**Fix.** None yet. Testing every pushed row would take a diff and the SQL engine in the path of each push. A mirror could not
refuse such a commit and stay equal to its source.

**Test.** `TestARowThatComesFromDoltKeepsItsTablesChecks` in `internal/sql/server`, an expected failure. Dolt 2.3.0 was seen to
push such a row.

**Cost.** None.

**Known issue.** Dolt rounds very long numbers in JSON and skips some checks, and rows that it pushes are not tested again. Write
such tables through RelayChain's SQL.
