# Under the Unicode collations `'ß'` is not `'ss'`

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `WHERE name = 'Strasse'` misses `Straße` under `utf8mb4_0900_ai_ci`, and a unique key takes both.

**Cause.** The engine and Dolt's keys give each character one weight. The order of stored keys is Dolt's format.

**Fix.** None. [One was built and taken out](../characters-with-several-weights.md), as an index then gave other rows
than a scan.

**Test.** `TestACharacterMayWeighAsTwo` in `internal/sql/compat/rarevalues_test.go` shows it.

**Known issue.** Under the Unicode collations `'ß'` does not equal `'ss'`, `'œ'` does not equal `'oe'`, and a combining
accent counts, unlike in MySQL. Store and search one spelling.
