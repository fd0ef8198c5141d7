# In an older table, a generated `UPPER(name)` under a Turkish collation differs from a query's

- **Grade:** 2
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** `SELECT UPPER(name), capitals` gives `İZ` and `IZ`. The table's dump is refused, as any such new definition
is.

**Cause.** Dolt and earlier releases compute the ordinary capitals, and stored values and keys must agree with them.

**Fix.** None is whole. The stored row is (`iz`, `IZ`). It must stay so, `UPPER(name)` must be MySQL's `İZ`, and the two must be equal: any two of
these rule out the third. [Changing the stored values was tried](turkish-capital-of-i.md), and broke indexes. Only the dump could still be
mended, by printing the formula with the `COLLATE` that says what it computes. That was not tried.

**Test.** `TestAnOlderTurkishFormulaAgreesWithAQuery` in `internal/sql/table` is an expected failure.

**Cost.** None.
