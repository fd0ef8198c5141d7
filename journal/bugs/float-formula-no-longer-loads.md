# After an upgrade, the dumps of tables with some float formulas do not load

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of upgrades. It is a regression: 49fb151c takes these formulas, as MySQL 9.6 does.

**How it showed.** With `AS (CONCAT(IFNULL(a_float, 0), ' kg'))`, a table's own `SHOW CREATE TABLE` text and `CREATE TABLE ... LIKE` got error 1235. Also refused are
`YEAR AS (LEFT(v, 4) + 0)`, `CHECK (IFNULL(f, 0) NOT LIKE '-%')` and `SEC_TO_TIME` of a `DOUBLE(8,2)`. A table with an index on `at + INTERVAL x DAY` was made,
but a row with an `x` of 0.5 or 2.5 got error 1235, which stopped the load. The upgraded tables themselves still take writes and `ADD COLUMN`.

**Cause.** `checkAgainstQueries` excuses a copy only for `ErrStaleSpelling`, not for `errTextOfPlaces` or `errFloatAsYear`. For the interval, `SpellAsInQuery`
(774b7433) adds `ROUND`, which Dolt computes otherwise.

**Fix.** None was tried.

**Test.** The expected failures `TestAnOlderTableThatSpellsAFloatLoadsFromItsOwnDefinition` and `TestAnIndexedFormulaWithAFloatIntervalTakesHalfADay`.
