# An index finds nothing below the double 2^63

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** `id <= 9223372036854775808e0` found no row by an index, and all by a scan. From 2^53 up, the two also differed over neighbours.

**Cause.** The engine tests `>` where it needs `>=`, so the bound wraps to the least integer.

**Fix.** A double from 2^53 up beside a column of integers becomes an exact integer or decimal, before an index is chosen.

**Test.** `TestEveryFormComparesAsMySQLsPlainComparison` in `internal/sql/compat`.

**One difference stays.** In a list of results MySQL calls the greatest `BIGINT` equal to the double 2^63, and in a `WHERE` it does not. Here it never is.
