# `MATCH` fails for a word that a table has in two spellings

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to collations.

**How it showed.** With `Straße` and `Strasse` in a table from Dolt, a search for either gave error 1105. If two rows had such keys, a word of
one found both. 9cc68fa found the one spelling.

**Cause.** Since [they are equal](q12-sharp-s-is-not-ss.md), a lookup in the index's own tables gives a row for each spelling, where the engine
demands one.

**Fix.** The counts of a word's spellings are added up, and a row's key is taken as it is stored (`table/plans/fulltext.go`). So both rows are found,
as in MySQL.

**Test.** `TestAWordIsFoundInEachSpellingThatDoltIndexed` in `internal/sql/enginetest/clone_test.go`, which needs Dolt.

**Cost.** None.
