# A view of `SELECT DISTINCT(city)` is dumped with a column named `city)`

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the aliases in shown
views](view-with-unnamed-inner-result-stops-dump.md), at 3db4254. It was never released.

**How it showed.** In a view that named its own database, the column had another name after the load. Inside a derived
table the dump stopped.

**Cause.** A column in parentheses is named by the column, but was given its text as an alias.

**Fix.** Parentheses are passed over. A `MEMBER OF` gets no alias either, since its stored text is not what was written.

**Test.** `TestAViewMeansTheSameAfterADumpAndALoadElsewhere` in `internal/sql/server/dumpedviews_test.go`. Its new case
fails without the fix.

**Cost.** None.
