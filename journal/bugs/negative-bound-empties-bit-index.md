# A negative bound empties the search of a `BIT(64)`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** `BETWEEN -1 AND 10` found nothing by an index.

**Cause.** The engine wraps -1 to the greatest value, and calls that in range.

**Fix.** A negative constant is no bound for such an index, and is tested on the rows.

**Test.** `TestEveryFormComparesAsMySQLsPlainComparison` in `internal/sql/compat`.
