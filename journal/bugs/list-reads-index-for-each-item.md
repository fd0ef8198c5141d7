# A list beside an `OR` reads a whole index for each of its items

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run check at a2eff72, as a lead, and repeated beside MySQL 9.6 at 41a8bc77.

**How it showed.** `k IN (...) OR k IS NULL` with 4,900 values took 13 s on 40,000 rows, and an `UPDATE` with it 35 s.
The table had `KEY (k)` and `KEY (g, k)`.

**Cause.** The engine chose `(g, k)`, and made a range of each value that leaves `g` open.

**Fix.** An index that would be read whole more than three times is kept from the engine, which then chooses another or
scans once (`readOnce` in `compat/tablesearch.go`). A list of 4,900 values beside a condition on another index still
takes 1 to 4 s to plan, as [before](long-in-list-on-collated-index.md).

**Test.** `TestNoIndexIsReadWholeForEachItemOfAList` in `internal/sql/compat/joinkeys_test.go`.

**Cost.** None.
