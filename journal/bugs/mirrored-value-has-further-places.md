# A value that Dolt did not round is missed, or rounded on its way

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** a model's review of [the check of pushes](../checking-a-push.md). Open at ed8b7efd.

**How it showed.** A mirror brought 09:00:00.6 into a `TIME`, and 1.239 into a `DOUBLE(8,2)`. Both were shown so. But `v = '09:00:00.6'` missed the time and `<` found it.
`UNION`, a recursion, `MIN`, `COALESCE` and a subquery gave 1.24, and `1.24 IN (SELECT v ...)` was true.

**Cause.** MySQL rounds a constant beside a `TIME` column, and a float that passes through such a construct. We did too, which is harmless only if the column's values are rounded.

**Fix.** A stored value keeps its digits until something is computed from it.

- A constant is rounded only for the rows whose time is (`roundedConstant`). A table that our SQL wrote so answers as in MySQL.
- Beside a float's places, the planner follows its `coerce.Origin`. A value that is only passed on gets the declared places only if that means the same number.

| Option | Why not |
|---|---|
| Refuse such a value when a row is decoded | It would stop the change feed and every `SELECT *`, also for a generated column that no commit can round. A search of an index would still miss it in silence |
| Drop the column's note if any row breaks it | One rule for everything, but each table with a `TIME` would be read whole before its type is known |
| Never round the constant | Sound tables would differ from MySQL |

**Test.** `TestATimeWithFurtherDigitsIsComparedAsItIsShown` and `TestAFloatKeepsFurtherPlacesWhereverItIsPassedOn` in `internal/sql/server/pushed_test.go`.
Both were seen to fail without the fix.

**Cost.** An index on a `TIME` is not searched for a constant that has more digits than the column.
