# A formula that Dolt or an earlier release stored can differ from a query

- **Grade:** 2
- **State:** open

**Found by** a model-run reading of what the known issues admit, at 99fde85b.

**How it showed.** An older `CASE kind WHEN 'strasse' THEN 'street' ELSE kind END` stores `straße`, where a query gives `street`. An older
`day + INTERVAL d DAY` over the double 2.5 stores a day more.

**Cause.** Queries were mended, and [new](new-formula-differs-from-query.md) [definitions](stored-case-misses-equal-text.md) are stored in
another spelling. The older spelling [keeps its values](upgrade-changes-stored-formulas.md), by which rows and keys were stored.

**Fix.** None but to give the formula again. Computing the query's value was built, and taken out: virtual columns changed in an upgrade, and
rows under their indexes could not be deleted. Rows that are stored cannot both stay and agree with the query. To refuse a new row on which the
two differ was not tried.

**Test.** `TestAnOlderFormulaStoresWhatAQueryComputesOrRefusesTheRow` in `internal/sql/table` is an expected failure.

**Cost.** None.
