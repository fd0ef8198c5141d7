# Two ranks whose windows differ only in the case of a text give the same numbers

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** `SELECT RANK() OVER (ORDER BY DATE_FORMAT(day, '%M')), RANK() OVER (ORDER BY DATE_FORMAT(day, '%m'))
FROM e`. Also ROW_NUMBER, DENSE_RANK and PERCENT_RANK, as with `PARTITION BY grade = 'a'` and `'A'`. Also `MAX(id / 3),
MAX(id / 3e0)`. The second column is a copy of the first: months ranked 4, 3, 1, 2, and 1.3333 for the DOUBLE.

**Cause.** At 9cc68fa: (read, and it fits the control) go-mysql-server computes one of the calls that print alike in
lower case (sql/planbuilder/aggregates.go:326, 578). internal/sql/compat/alikecalls.go:39 tells them apart only if they
have an argument, which the ranks have not, and an aggregate only if it has a text. `3e0` prints as `3`.

**Fix.** The keys of windows and orders are told apart as aggregates were, and a DOUBLE literal counts as a text does
(`alikecalls.go`).

**Test.** `TestExpressionsThatPrintAlikeAreEachComputed` in `internal/sql/compat/names_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
