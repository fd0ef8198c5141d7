# In an older table, a generated `UPPER(name)` under a Turkish collation differs from a query's

- **Grade:** 2
- **State:** fixed

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** `SELECT UPPER(name), capitals` gives `İZ` and `IZ`. The table's dump is refused, as any such new definition
is.

**Cause.** Dolt and earlier releases compute the ordinary capitals, and stored values and keys must agree with them.

**Fix.** `SHOW` prints the formula as what it computes: `UPPER(name COLLATE utf8mb4_bin) COLLATE utf8mb4_turkish_ci`
(`tabledef/ordinarycases.go`). So a query of the formula that is shown gives the stored value, and the dump loads and computes the same rows.
The same holds for a default, a check and an index. Nothing stored changes: [changing the values was tried](turkish-capital-of-i.md), and broke
indexes. A plain `UPPER(name)` is still `İZ`, as with [other older formulas](older-formula-differs-from-query.md).

**Test.** `TestAnOlderTurkishFormulaIsShownAsWhatItComputes` in `internal/sql/table`. The test before it asked for a stored `İZ`.

**Cost.** `information_schema` has the formula as it is stored.
