# A join of two indexed text columns with different collations loses matches, and a DELETE of the unmatched removes them

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** Two such tables each have 'Ashby', 'de Vere', 'Elstow' and 'Frome' in an indexed column. Join them on
it. Or run `DELETE t FROM towns t LEFT JOIN signs s ON s.name = t.name WHERE s.id IS NULL`. The join finds two of the
four. The `DELETE` removes 'Elstow' and 'Frome', which have signs. Without the indexes both are right.

**Cause.** At 9cc68fa: The planner picks a merge join (seen in `EXPLAIN PLAN`), although the two indexes are in
different orders. internal/sql/compat/searchequality.go:31 notices the mixed collations, but only tests the found pairs
again; joinkeys.go:23 keeps the merge.

**Fix.** [Our own planner](../our-own-join-planner.md) has no merge join. It keeps a condition on one table out of the
hash key, and converts both sides of a key as = does.

**Test.** `TestAJoinTestsEachConditionAndNoOther` in `internal/sql/compat/planner_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** That of the planner.
