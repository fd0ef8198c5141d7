# `ORDER BY @@name` is refused beside a column of that name

- **Root:** 7
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of [a fresh fix](missing-column-reads-system-variable.md), which brought it.

**How it showed.** `SELECT @@time_zone, time_zone FROM t ORDER BY @@time_zone` gets error 1054.

**Cause.** Not traced. The fix gives the variable its scope there, and probably the key then no longer has the name of the result.

**Fix.** None, and none was tried. The fix stays, since it ended wrong answers and this is a refusal.

**Test.** `TestAMissingColumnIsNoSystemVariable` in `internal/sql/compat` has it as an expected failure.

**Cost.** None.

**Known issue.** A query that selects both `@@name` and a column of that name, and is ordered by `@@name`, gets error 1054. Leave
that key out, since it is a constant.
