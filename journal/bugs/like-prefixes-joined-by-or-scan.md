# `LIKE` prefixes joined by `OR` are each tested on every row

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of queries beside MySQL 9.6.

**How it showed.** 200 terms `s LIKE 'prefix%'` on an indexed column under `utf8mb4_0900_ai_ci` took 6 s on 20,000 rows,
and MySQL 7 ms. The answer was right.

**Cause.** Each `LIKE` was given its range as `range AND LIKE`. The engine searches no index for an `OR` that has
anything but comparisons in it, so it read the table and tested every term on every row.

**Fix.** `withLikeRanges` in `internal/sql/compat/likeprefix.go` makes `(range OR range) AND (LIKE OR LIKE)` of them. The
200 terms take about 0.1 s.

The table is still read whole if the `OR` has a term of another kind, or more than 1,024 terms. The engine compares each
pair of ranges while it plans, and cannot be stopped in that: without the bound 2,000 terms took 7 s on one row.

**Test.** `TestPrefixesJoinedByOrAreSearchedForInAnIndex` in `internal/sql/compat/like_test.go`, which fails without the
fix.

**Cost.** Planning takes about 1.5 s for 1,000 terms, which is more than the scan of a table with fewer rows than terms.
