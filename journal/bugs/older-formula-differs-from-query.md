# A formula that Dolt or an earlier release stored can differ from a query

- **Grade:** 2
- **State:** a documented difference

**Found by** a model-run reading of what the known issues admit, at 99fde85b.

**How it showed.** An older `CASE kind WHEN 'strasse' THEN 'street' ELSE kind END` stores `straße`, where a query gives `street`. An older
`day + INTERVAL d DAY` over the double 2.5 stores a day more.

**Cause.** Queries were mended, and [new](new-formula-differs-from-query.md) [definitions](stored-case-misses-equal-text.md) are stored in
another spelling. The older spelling [keeps its values](upgrade-changes-stored-formulas.md), by which rows and keys were stored.

**Fix.** In part. A formula that rounds a float to a count or a `YEAR`, or spells one in a text, is shown with the cast that it computes
(`tabledef/shownvalues.go`). That text has the stored values in a query too, and a dump keeps them. `information_schema` has the stored text.

Left are `CASE` of texts, `LEAST` and `GREATEST` of dates and texts, `COALESCE(NULL, a_float)`, bytes in `BETWEEN` and `LIKE`, and what a new
definition is refused for. Giving the formula again mends its rows.

**Test.** `TestAnOlderFormulaIsShownAsWhatItComputesAndItsCopiesAgree` in `internal/sql/table`. `TestAnOlderFormulaGoesOnStoringWhatItsWriterComputed`
beside it holds the documented difference. Dolt stores the same, and any other value would break stored keys.

**Cost.** `SHOW CREATE TABLE` has those casts, and reads each formula once more.

**Tried and failed.** Computing the query's value: virtual columns changed in an upgrade, and rows under their indexes could not be deleted.

Refusing a new row on which the two differ, on tables that 49fb151c made. That passed the expected failure. But the stored rows stayed wrong, a
`REPLACE` of one by itself failed, and a table with `LEAST(day, '2023-12-31 23:59:59')` took no later day. So a program that worked would stop at
the upgrade, and still read the same values.
