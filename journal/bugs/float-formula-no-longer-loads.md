# After an upgrade, the dumps of tables with some float formulas do not load

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of upgrades. It is a regression: 49fb151c takes these formulas, as MySQL 9.6 does.

**How it showed.** With `AS (CONCAT(IFNULL(a_float, 0), ' kg'))`, a table's own `SHOW CREATE TABLE` text and `CREATE TABLE ... LIKE` got error 1235. Also refused are
`YEAR AS (LEFT(v, 4) + 0)`, `CHECK (IFNULL(f, 0) NOT LIKE '-%')` and `SEC_TO_TIME` of a `DOUBLE(8,2)`. A table with an index on `at + INTERVAL x DAY` was made,
but a row with an `x` of 0.5 or 2.5 got error 1235, which stopped the load. The upgraded tables themselves still take writes and `ADD COLUMN`.

**Cause.** `checkAgainstQueries` excuses a copy only for `ErrStaleSpelling`, not for `errTextOfPlaces` or `errFloatAsYear`. For the interval, `SpellAsInQuery`
(774b7433) adds `ROUND`, which Dolt computes otherwise.

**Fix.** None of these is refused any more. Each is [stored in a spelling](new-formula-differs-from-query.md) that has a query's value, and
that of a count rounds to the even neighbour in Dolt too. An older table is [shown as what it computes](older-formula-differs-from-query.md).

**Test.** `TestANewFormulaComputesWhatAQueryDoes` and `TestAnAddedFormulaHeedsThePlacesOfItsTablesFloats` in `internal/sql/compat`.
`TestAnOlderFormulaIsShownAsWhatItComputesAndItsCopiesAgree` and `TestAnIndexedFormulaWithAFloatIntervalTakesHalfADay` in `internal/sql/table`.

49fb151c also made 249 tables, with 48 formulas as virtual, stored and indexed columns, defaults, indexes and checks. The dumps of all but three
loaded, with a query's values. Those three have an index on `TIME` of a `DOUBLE(8,2)`, or on bytes `BETWEEN` numbers. They refuse a row with
error 1235, since Dolt would give it another key than MySQL's value.

**Cost.** A dump of 49fb151c gives such a column MySQL's values, such as `0.10000000149011612 kg` for `0.1 kg`, which a short column may not
hold. A dump that is taken after the upgrade keeps the old ones.
