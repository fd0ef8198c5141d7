# A join with `WHERE id IN (list)` reads both whole tables

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** Over 100 ms for three keys among 100,000, and `FOR UPDATE` then clashed with any row. 9cc68fa took 2
to 7 ms.

**Cause.** The planner looked a column up by its place, which changes once a table's columns are pruned, so it costed
the list as a scan. It also knew only the first column of an index, and no `OR`.

**Fix.** It finds the column by its name, and follows an index through all its columns (`indexshare.go`). Better guesses
alone still began `id < 5 AND tenant = 1` at the tenant. So where it has a choice, the planner counts the rows in the
ranges of the chosen index, from the counts in the tree's nodes (`Table.RowsIn`).

**Test.** `TestAJoinBeginsAtTheFewRowsThatAnIndexFinds` in `internal/sql/compat/joinkeys_test.go`.

**Cost.** A joined table with a constant on an index is planned twice, and up to 16 paths of that index are read first.
