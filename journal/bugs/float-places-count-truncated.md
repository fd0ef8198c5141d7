# A `FLOAT(M,D)` as the count of `REPEAT` is cut, and 19.99 is not found through a `UNION`

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL.

**How it showed.** `REPEAT('*', rating)` gave four stars for 4.8, where MySQL and 9cc68fa give five. `LPAD` and `SPACE`
did likewise. Also, as in 9cc68fa, 19.99 in a `FLOAT(8,2)` was not found by a row `IN` a list of one or a subquery,
through a `UNION`, by `NULLIF`, or as a quotient.

**Cause.** The [fix of such a float's text](float-with-places-cut-to-six-digits.md) made a text of every argument of a
function that gives a text, and a text is cut where a number is rounded. The places were not followed through the others.

**Fix.** An argument that the function takes as a number stays one, by the table that hexadecimal literals use
(`takesNumberAt`). The places are followed through rows, `NULLIF`, quotients, remainders, `AVG` and window functions
(`compat/floatplaces.go`). One function gives the places of any query's columns, for derived tables, subqueries and the
statement's result alike. A set operation, a recursion and `CREATE TABLE ... SELECT` round to them, since MySQL keeps
their rows in a table (`compat/floatresults.go`). The engine dropped a projection that only rounds, so that 59.97 was
not `IN (SELECT price * 3 ...)` either.

A `UNION` with a plain `DOUBLE` has no places. MySQL still finds 19.99 there if its optimizer moves the condition into the
`UNION`. So a condition on that one column is moved there too (`typing/floatunions.go`), unless there is a `LIMIT` or a hint against
it. MySQL's optimizer declines in some further cases, such as a `WITH` that is read twice, and then misses the row that we find.
To accept the `FLOAT` nearest to the constant instead would find rows of the other queries that MySQL does not.

**Test.** `TestAFloatWithPlacesIsRoundedAsACount` in `internal/sql/compat/fit_test.go`, and
`TestAFloatsPlacesHoldInAggregatesAndSetOperations` in `internal/sql/compat/floatresults_test.go`.

**Cost.** None.
