# An aggregate of an `IF` or a `CASE` has too few places

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, and a comparison with MySQL that followed it.

**How it showed.** `SUM(CASE WHEN paid THEN price ELSE 0 END)` was 0 where MySQL has 0.00, if no row was paid. `AVG` of such a choice was then
0.3333 for 0.333333, and times 3 it was 0.999999999999999999999999999999 for 1.000000.

**Cause.** As in MySQL, each branch is shown with its own places, so the choice has a type that tells none. The aggregate went by that type.

**Fix.** The argument of `SUM`, `AVG`, `MIN` and `MAX` gets the places of all branches, also through nested choices, sums and products
(`compat/aggregatetypes.go`).

**Test.** `TestAnAggregateHasThePlacesOfAllBranches` in `internal/sql/compat`.

**Cost.** One conversion for each row of such an aggregate.
