# A subquery in HAVING does not get the group's key if the select list has that column only in an aggregate

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** Customer 6 has two orders and is a member; customer 7 has one and is not. Run `SELECT COUNT(customer)
FROM orders o GROUP BY customer HAVING EXISTS (SELECT 1 FROM members m WHERE m.id = o.customer)`. Both groups. `NOT
EXISTS` is wrong too. With `COUNT(*)`, or with `customer` also selected, it is right.

**Cause.** At 9cc68fa: The grouping does not pass `customer` on to HAVING: in a like query `EXPLAIN PLAN` listed only
the aggregate as its output. internal/sql/compat/havingcolumns.go:64 mends only conditions that have an aggregate.

**Fix.** In HAVING, an alias is replaced by its expression, and the condition is resolved as a key of ORDER BY is
(`havingcolumns.go`).

**Test.** `TestHavingMeansTheResultsOfItsQuery` in `internal/sql/compat/names_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
