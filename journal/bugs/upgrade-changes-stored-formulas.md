# Fixes to queries change the formulas of older tables

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed d7880a28. No release had it.

**How it showed.** A virtual `a + INTERVAL b HOUR` over 2.5 moved by an hour, and under an index its row could not be deleted. `LEAST` of a
date and a text, a double as a `YEAR`, and four expressions of floats changed too.

**Cause.** [The fixes](rare-expressions-differ.md) were in code that definitions share.

**Fix.** Each asks `hook.IsDefining`, or applies only to a statement's own values. A stored definition keeps the earlier value.

**Test.** `TestAFormulaKeepsTheValueThatEarlierReleasesGave` in `internal/sql/table`.

**Cost.** [An older formula](older-formula-differs-from-query.md) differs from the same expression in a query, and from MySQL's.
