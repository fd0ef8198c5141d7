# A recursive `WITH` widens `BIT` and `FLOAT` columns

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL statements.

**How it showed.** A `BIT(1)` came back as eight bytes, which drivers read as false, and a `FLOAT` of 2.2 as
2.200000047683716.

**Cause.** The engine widens the types, and only dates and decimals were put back.

**Fix.** These two are put back too. A later row that does not fit is refused, as in MySQL.

**Test.** `TestARecursionKeepsBitsAndFloatsNarrow` in `internal/sql/compat/setoptypes_test.go`.

**Cost.** None.
