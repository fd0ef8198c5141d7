# `SUM(amount) AS amount ... HAVING amount > 100` tests one row's amount, and not the sum

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** Customer 1 has orders of 60 and 70. Run `SELECT customer, SUM(amount) AS amount FROM orders GROUP BY
customer HAVING amount > 100`. Customer 1 is missing. With `< 100` the answer has the row (1, 130). With another alias
all are right. MIN, and a query without GROUP BY, are wrong in the same way.

**Cause.** At 9cc68fa: go-mysql-server: sql/planbuilder/aggregates.go:937 puts the columns inside aggregates into
HAVING's scope before the aliases. internal/sql/compat/havingcolumns.go:44 leaves conditions with a bare name to it.

**Fix.** In HAVING, an alias is replaced by its expression, and the condition is resolved as a key of ORDER BY is
(`havingcolumns.go`).

**Test.** `TestHavingMeansTheResultsOfItsQuery` in `internal/sql/compat/names_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
