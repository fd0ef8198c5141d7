# Leads on SQL's answers that no longer repeat

Each was tried at 243d056, in a model-run comparison with MySQL 9.6, and gave MySQL's rows: `BETWEEN` with a number and a text as
bounds; `COLLATE` in a row subquery; `EXCEPT` under mixed collations; `CHAR(n USING utf16)`; `CURRENT_TIMESTAMP` in `COALESCE`; `NTILE`; the
default of `LAG` when its argument is NULL; `SUM((a, b) <> (1, 2))`; and a `HAVING` that mixes an alias with an aggregate over a join.
Values were compared, and not the types in the columns' descriptions. `COLLATE` on `dolt_branches.name` was not tried.

These were tried in the same way at 41a8bc77 or just after.

- `JSON_OBJECT('v', AVG(q)) ... HAVING AVG(q) >= 0 ORDER BY AVG(q)` shows nine places. So does MySQL, until an index on the key of the groups makes it
  show four. It shows an average of zero there as `0`, and we as `0.000000000`.
- A scalar subquery with `RAND()` is as fast as in 9cc68fa, or within a factor of 1.6, in five forms on 3,600 rows. It runs for each row, as in MySQL.
- MySQL takes 20 for the year 2020 in `y = 20` and `y IN (20)`, but not in `y IN (20, id)` or `(y, 1) IN ((20, 1), ...)`. We do in all four.
- Of 1,200 generated lists of rows that mix fractions, texts, JSON and integers, 560 differ from MySQL's `IN`. Each agrees with what MySQL gives for the
  equalities that the list stands for. Before [a fault of ours](bugs/null-document-in-row-is-known.md) was mended, 243 did not.
