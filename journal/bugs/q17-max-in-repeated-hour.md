# `MIN` and `MAX` of a `TIMESTAMP` go by the wall clock in the hour that a zone repeats

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** Of 00:45 and 01:15 UTC on 2024-10-27, `MAX` in Europe/Paris gave the earlier.

**Cause.** The aggregates compared the times as they are shown.

**Fix.** They compare the instants, as `ORDER BY` does, and MySQL when it has an index. `<` and `>` still go by the wall
clock, as MySQL's do in a scan.

**Test.** `TestTheLatestTimestampIsTheLatestInstant` in `internal/sql/compat/timezone_test.go`. It was seen to fail
without the fix.

**Cost.** None.
