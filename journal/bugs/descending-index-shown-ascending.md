# A descending index from a newer Dolt is shown as ascending

- **Grade:** 2
- **State:** fixed

**Found by** a model-run reading of the manual's caveats, at 49fb151c.

**How it showed.** `SHOW CREATE TABLE` left out its `DESC`, so a dump made another index in MySQL or Dolt.

**Cause.** The engine knows no descending indexes.

**Fix.** `SHOW CREATE TABLE`, `SHOW INDEX` and `information_schema.statistics` give the stored direction of each part.

**Test.** `TestADescendingIndexIsShownAsSuch` in `internal/sql/table`, seen to fail without the fix. Its schema is built by the test,
and not by such a Dolt.

**Cost.** One more lookup of the table for each row of the statistics. An index that our own SQL declares with `DESC` [is still stored,
and shown, as ascending](own-descending-index-is-ascending.md).
