# `ORDER BY @@name` is refused beside a column of that name

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](missing-column-reads-system-variable.md), which brought it.

**How it showed.** `SELECT @@time_zone, time_zone FROM t ORDER BY @@time_zone` gets error 1054.

**Cause.** The column was a wrong guess. The engine takes any key of `ORDER BY` or `GROUP BY` that is only a variable for a column, and
found one only where a result had the same name.

**Fix.** Such a key goes through `COALESCE`, which makes it an expression. Dropping the key would do for an order, but would hide an
unknown variable, and change what a `GROUP BY` gives for no rows.

**Test.** `TestAVariableMayBeAKeyOfTheOrderOrTheGroups` in `internal/sql/compat`.

**Cost.** None.
