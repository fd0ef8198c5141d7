# `IN`, `BETWEEN` and `CASE` compare a `TIME` with dates otherwise than MySQL

- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6, after 49fb151c.

**How it showed.** `opens BETWEEN NOW() - INTERVAL 20 HOUR AND NOW() + INTERVAL 20 HOUR` missed 09:00, and 09:00 was `IN` a list
with that hour of a day in 2020. `CASE opens WHEN seen` missed a date with the same time of day.

**Cause.** All three were [taken pair by pair](time-is-always-after-now.md), and in a pair a `TIME` column takes a constant's
time of day. MySQL gives each of them one type.

**Fix.** Among dates the `TIME` goes on today's date, and a `CASE` of a time compares times (`typing/textamongmoments.go`).

**Test.** `TestATimeAmongDatesOrBesideAMember` and `TestATimeBesideADateIsOnTodaysDate` in `internal/sql/compat`. Both fail
without the fix, and pass on MySQL 9.6.

**Cost.** Such a condition uses no index. A stored definition keeps its values, and a new one with such a comparison is refused.
