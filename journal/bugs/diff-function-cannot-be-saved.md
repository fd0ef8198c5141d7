# `CREATE TABLE ... SELECT` from `dolt_diff()` is refused if a row was added or removed

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of history queries. 9cc68fa has it too.

**How it showed.** The statement got error 1048 for `to_id`. From `dolt_diff_t` it worked.

**Cause.** The engine's planner takes every column of a table function for `NOT NULL`, and the new table copied that.

**Fix.** The correction that does so for outer joins also gives a table function's columns their own nullability.

**Test.** `TestTheNullsOfATableFunctionCanBeSaved` in `internal/sql/compat`, seen to fail without the fix. The script that showed it passes.

**Cost.** None.
