# Leads on transactions, writes and merges that were no bugs

Each was tried at cffe5d5, in a model-run test, beside MySQL 9.6 where MySQL has the construct. Those that repeated are
in `bugs/`.

| Lead | What happens |
|---|---|
| With `autocommit = 0`, `SHOW COLLATION` or `SHOW TABLES` fixes the position | It does not: the first read of a table does. MySQL does take its snapshot at such a `SHOW` |
| `wait_timeout` is ignored | It is: an idle connection stays open. No answer changes |
| A revert of `ADD COLUMN`, or a cherry-pick onto a branch without the column, drops inserted values | It does, as dropping the column would, and the commit that has them stays. A changed value is a clash. `docs/reference/tables.md` says so |
| The same `ALTER` of a type on both sides leaves a table unmergeable | The merge is refused before it changes anything, as documented. The case of a table that Dolt altered was not tried |
| `REPLACE` of two rows counts 2; `VALUES(c)` of an omitted column; `DROP COLUMN c, DROP INDEX k`; `DELETE` with an alias; `CREATE TABLE t AS (SELECT ...)`; columns named `copy` or `now`; `N'abc'` | All answer as in MySQL |
| `DESC` in an index is dropped | `SHOW CREATE TABLE` leaves it out. Dolt's format has no descending index |
| A stored procedure that names its own database reads main from a branch | It reads the revision in which it was found: in queries, cursors, conditions and `SET`, on a branch or a tag, also under `EXECUTE`. Tried at 41a8bc7 |
| `UPDATE t SET v = v + 1, o = v WHERE id IN (subquery)` stores the new `v` | It does, as without the subquery. MySQL stores the old or the new one, by its plan. Tried at 41a8bc7 |
| `LOAD DATA` fails when `IGNORE n LINES` ends inside a quoted newline | Lines are counted as in MySQL. The rest of that record then fails the load, as documented, where MySQL stores zeros. Tried at 41a8bc7 |
| `DELETE IGNORE` gets 1451 on a table with two foreign keys | It does with one too: it passes over no row, and changes nothing, as documented. Tried at adbe729a |
| A new table takes over the counter of an earlier table of its name, which another branch holds renamed | By the code it does, as it would if that branch had kept the name. `docs/reference/tables.md` says so. Read at adbe729a, and not run |
| `RENAME TABLE db.a TO db.b` from another current database gets 1235 | That is a documented refusal, whose message says to `USE` the database |
