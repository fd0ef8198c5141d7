# A `FLOAT(M,D)` as the count of `REPEAT` is cut, and 19.99 is not found through a `UNION`

- **Root:** 7
- **Grade:** 2
- **State:** partly fixed

**Found by** an independent, model-run test of the fixes to SQL.

**How it showed.** `REPEAT('*', rating)` gave four stars for 4.8, where MySQL and 9cc68fa give five. `LPAD` and `SPACE`
did likewise. Also, as in 9cc68fa, 19.99 in a `FLOAT(8,2)` was not found by a row `IN` a list of one or a subquery,
through a `UNION`, by `NULLIF`, or as a quotient.

**Cause.** The [fix of such a float's text](float-with-places-cut-to-six-digits.md) made a text of every argument of a
function that gives a text, and a text is cut where a number is rounded. The places were not followed through the others.

**Fix.** An argument that the function takes as a number stays one, by the table that hexadecimal literals use
(`takesNumberAt`). The places are followed through rows, `NULLIF`, quotients, and a derived table that is a `UNION` of
such floats (`compat/floatplaces.go`).

**Test.** `TestAFloatWithPlacesIsRoundedAsACount` and `TestAFloatIsComparedAndSpeltToItsDeclaredPlaces` in
`internal/sql/compat/fit_test.go`. `TestAFloatsPlacesHoldInAnAverageAndBesideADecimal` shows what is left, for which no
fix has been tried.

**Cost.** None.

**Known issue.** A `FLOAT(M,D)` is compared with all its digits, so that 19.99 does not equal 19.99, after `AVG`, in a
`UNION` with another kind of number, and in a `UNION` that is the subquery of an `IN` or lies two derived tables deep.
`ROUND` it before the comparison, or use a `DECIMAL`.
