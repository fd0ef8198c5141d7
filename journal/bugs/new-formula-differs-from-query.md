# A few formulas store another value than a query computes

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the fixes that followed d7880a28.

**How it showed.** `a + INTERVAL b DAY` with a double of 2.5 stores a day later than a query and MySQL give. `LEAST` of a date and a text
keeps the time. `COALESCE(NULL, a_float)`, a double as a `YEAR`, and some texts of a `FLOAT(M,D)` differ too.

**Cause.** Queries were mended, while [definitions keep their values](upgrade-changes-stored-formulas.md). Nothing stored tells a new
definition from an old one.

**Fix.** None yet. To refuse a new one would keep the dumps of older tables from loading, for formulas that are right on nearly every row. A
new one could be stored in a spelling that says MySQL's meaning. That was not tried.

**Test.** `TestANewFormulaComputesWhatAQueryDoes` in `internal/sql/compat` is an expected failure.

**Cost.** None.
