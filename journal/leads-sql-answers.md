# Leads on SQL's answers that no longer repeat

Each was tried at 243d056, in a model-run comparison with MySQL 9.6, and gave MySQL's rows: `BETWEEN` with a number and a text as
bounds; `COLLATE` in a row subquery; `EXCEPT` under mixed collations; `CHAR(n USING utf16)`; `CURRENT_TIMESTAMP` in `COALESCE`; `NTILE`; the
default of `LAG` when its argument is NULL; `SUM((a, b) <> (1, 2))`; and a `HAVING` that mixes an alias with an aggregate over a join.
Values were compared, and not the types in the columns' descriptions. `COLLATE` on `dolt_branches.name` was not tried.
