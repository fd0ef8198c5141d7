# `year_column IN (20, '00')` takes the text for a year

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run check at a2eff72, as a lead, and repeated beside MySQL 9.6 at 41a8bc77.

**How it showed.** It found 2000, where MySQL finds the year 0.

**Cause.** With a number among several items MySQL compares all as numbers. We did so only for the numbers.

**Fix.** The texts of such a list are numbers too (`compat/fittedconstants.go`). MySQL's own answer changes with an
index, which is not copied.

**Test.** `TestAListWithANumberTakesNoItemForAYear` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
