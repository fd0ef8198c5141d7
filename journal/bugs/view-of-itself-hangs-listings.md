# A view that reads itself stalls `information_schema`

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL statements.

**How it showed.** `CREATE OR REPLACE VIEW v AS SELECT * FROM v` replaced the view. A query of it, or of
`information_schema.columns` in any database, then took 25 s.

**Cause.** Only the limit of 2,000 views in a statement ended the recursion, and each level was planned again.

**Fix.** Such a definition gets error 1146, as in MySQL. A push or a merge can still make a cycle, so a statement that has opened 16
views looks for one in each further view (`engine/viewcycles.go`).

**Test.** `TestNoViewIsReplacedByOneThatReadsItself` and `TestViewsThatAMergeMadeCyclicAreRefusedEarly` in
`internal/sql/compat/views_test.go`.

**Cost.** A statement with more than 16 views parses each once more.
