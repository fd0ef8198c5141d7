# A join or a subquery on two columns with an index each, such as a user and an account, is quadratic

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test that timed queries beside 9cc68fa and MySQL, at 5d959bf.

**How it showed.** With 10,000 users and 30,000 orders in two accounts, a join, `EXISTS`, `IN` or recursion on `user_id`
and `account_id` was not answered in 3 seconds. 9cc68fa took 0.14 at most.

**Cause.** Our own planner, which no release had, searched the index of the account for each row. It took every equality
for nearly unique, and a correlated `IN` did not tell its subquery what was sought.

**Fix.** An index that serves only some equalities is searched until that has cost as much as to read the table, and
then the rows are hashed. A table that a unique key ties is joined before the others. A plain correlated `IN` in a
`WHERE` gives its equality to the subquery. `NOT IN` does not, as NULL matters there.

**Test.** `TestAJoinOnEqualityNeverComparesAllPairs`, `TestATableIsNotJoinedByItsTenantAloneIfAKeyLeadsToIt` and
`TestACorrelatedInSearchesForTheSoughtValue` in `internal/sql/compat/planner_test.go`. The last two were seen to fail
without the fix.

**Cost.** None.
