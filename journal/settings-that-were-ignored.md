# Transaction boundaries, and settings that were ignored

## The problem

At `1252a5d`, `BEGIN; INSERT ...; SELECT * FROM a_view; ROLLBACK` kept the row. go-mysql-server plans a view by planning its stored
`CREATE VIEW`, which sets the statement's flag for DDL, and at the end of such a statement it asks the session to commit. The session
granted every such wish. Its parser also accepts `AND CHAIN` and `RELEASE` and leaves them out of the tree. And it accepts about 130
session variables, of which it reads about twenty.

## Boundaries

Clearing the flag after a view would have mended that one case. Instead the engine's calls to start, commit and roll back now do nothing,
and the session decides from the kind of statement, before the engine sees it. The lost clauses come from the parser's own tokens,
so a comment or a literal cannot be taken for one.

A generator makes sequences of some 40 statements on two connections, and compares each answer with MySQL 9.6.

| Run | Sequences that differed | Cause |
|---|---|---|
| first | 92 of 100 | mostly the error number for a missing savepoint |
| second | 33 of 200 | mostly a wrong guess: that every commit returns the isolation level and access mode to the session's. In MySQL, `START TRANSACTION` inside a transaction inherits them, and so does what follows `SET autocommit = 1` |
| third | 0 of 400 | |
| fourth | 10 of 3,000 | the two kinds below |
| fifth, without those two kinds | 0 of 3,000 | |

Both remain, and the generator now avoids them. In four sequences MySQL took a new snapshot after a rollback to a savepoint from before
the first read, where we keep the promised one. In six we gave error 1213 and MySQL none: a transaction had deleted a row of its own,
which counts as a lock, so its later reads were protected.

## An allow-list for SET

A list of refused variables would accept whatever the engine adds next. So there are two lists of accepted ones, those with an effect and
those that cannot change an answer, and any other may only be set to the value that it has. That last rule lets
`SET sql_auto_is_null = 0` from Rails and Django pass without being listed. It had one hole: the engine's default for `timestamp` is 1000,
and the test happened to set just that.

Trying each variable found two faults that lose data. The engine applies `sql_select_limit` to the source of an `INSERT ... SELECT`:
one row of three was copied. And `DROP TEMPORARY TABLE t`, tried to see whether it commits, dropped the ordinary table `t`.

## READ COMMITTED

Refusing it was no option, since Django sets it on every connection. Taking a new snapshot only until the first write is cheap, but wrong
for the transactions that matter. So before each statement the edits are replayed on the new head, by the code that a commit uses.
A savepoint keeps its old checkout and view, and is carried forward only if someone rolls back to it.

The cost, for one transaction of single-row inserts while another connection commits to the branch without pause (PyMySQL, three
primaries on one shared 32-core machine, three alternating runs, milliseconds):

| Inserts | `REPEATABLE READ` | `READ COMMITTED` |
|---|---|---|
| 100 | 34, 42, 47 | 73, 79, 84 |
| 2,000 | 673, 767, 777 | 1,660, 2,087, 2,129 |

The other connection wrote to another table. Writes to the same table make each replay longer; that was not timed. For that case,
six writers on three primaries moved amounts between 20 rows, with savepoints: 1,441 commits, 803 clashes, and the right total.

## LOCK TABLES

Real locks would need every writer, on every primary, to ask first. Refusing the statement would break every dump and restore.
Protecting the reads of each transaction is too little: under autocommit, the `SELECT` and the `UPDATE` between `LOCK` and `UNLOCK`
are two transactions. So the session remembers each table's address, and compares it in every new transaction. Read locks just keep
a snapshot. With a writer adding a row to two tables in each transaction, dumps from a replica had equal counts with locks and with
`--single-transaction`, and 494 against 499 with neither.

Six writers counting up one row under `LOCK TABLES ... WRITE` lost nothing, but failed 2,972 times for 706 successes. It is safe, not fair.

## GET_LOCK

It held on one node, so two migration tools on two primaries both got it. Three designs were weighed, and only the last was built.

- In the log: any primary could serve it, but a lock whose node has died needs a lease, and so a clock.
- On the leader: every election would void the locks, and a tool's address would be right only by luck.
- On the first voter by name: no clock, and a fixed address. While that node is down nobody gets a lock, which costs time and no answer.

The engine's own lock functions poll every 100 µs, cannot be interrupted and never free a name, so they were replaced.

## The name of a revision

The engine lowers the name of a database in places, and branches are case-sensitive. The old cure searched the statement's text for the
spelling, and found it in literals. A look at the engine's source showed that it lowers a name that it then opens only for a few kinds of statement,
each of which names one database. So the spelling comes from that one field of the tree, and a query's names are taken as they are.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

A `SET` that is refused assigns
nothing. `SET GLOBAL` follows the same rules, and gives new sessions on that node their first value.

| Variables | Effect |
|---|---|
| `autocommit`, `completion_type`, `transaction_isolation`, `transaction_read_only`, and `tx_...` for the last two | They work as [Transactions](../docs/reference/sql.md#transactions) describes |
| `sql_safe_updates` | An `UPDATE` or `DELETE` needs a `LIMIT`, or a `WHERE` that uses an index. Otherwise it gets error 1175 |
| `max_join_size`, `sql_big_selects` | A join that would examine more rows gets error 1104. A search of an index counts as one row, and a query of one table is not limited |
| `foreign_key_checks` | 0 turns off the checks and actions of [foreign keys](../docs/reference/tables.md#dumps-and-loads) |
| `sql_select_limit` | It cuts the result of a `SELECT` without `LIMIT`, and of a listing such as `SHOW TABLES` |
| `max_execution_time`, and the hint `MAX_EXECUTION_TIME(n)` | It ends a `SELECT` with error 3024. The transaction goes on |
| `time_zone`, the character sets and collations of the connection and the server, `auto_increment_increment`, `auto_increment_offset`, `group_concat_max_len`, `sql_notes` | The effect is as in MySQL |
| `read_only`, `super_read_only`, `innodb_read_only` | They are 1 on relays and replicas, and 0 on primaries. They cannot be changed |
| Timeouts, buffer sizes, planner tuning, `unique_checks`, `sql_log_bin`, `session_track_...` | They are accepted, and have no effect. A write is always checked and replicated |
| `cte_max_recursion_depth` | It is accepted from 1,000 up, and has no effect: a query fails after about 10,000 rounds |
| All others, such as `timestamp`, `insert_id` and `div_precision_increment`; the hint `SET_VAR` | They are refused, unless the value stays the same |

The default `sql_mode` has MySQL's flags, so a write fails if it divides by zero, takes the logarithm of 0, stores a
zero date, or reads `'12x'` as a number.

| `sql_mode` | Effect |
|---|---|
| `ANSI`, `ANSI_QUOTES`, `PIPES_AS_CONCAT`, `ONLY_FULL_GROUP_BY`, `NO_AUTO_VALUE_ON_ZERO`, `NO_ZERO_DATE`, `NO_ZERO_IN_DATE`, `ERROR_FOR_DIVISION_BY_ZERO`, `TRADITIONAL` | The effect is as in MySQL |
| `STRICT_TRANS_TABLES`, `STRICT_ALL_TABLES` | The effect is as in MySQL. Without them, `''` is 0 for a number and is stored in any `ENUM`, but any other value that does not fit its column is still refused |
| `NO_BACKSLASH_ESCAPES` | The effect is as in MySQL. `LOAD DATA` must then say `ESCAPED BY`, and a `LIKE` in a view or a check `ESCAPE` |
| `REAL_AS_FLOAT`, also as part of `ANSI` | The type `REAL` is refused: write `FLOAT` |
| `IGNORE_SPACE`, `NO_AUTO_CREATE_USER`, `NO_DIR_IN_CREATE`, `NO_ENGINE_SUBSTITUTION` | They are accepted, and have no effect |
| All others | They are refused |

| Name | Meaning |
|---|---|
| `relaychain_position()` | It gives the position that the transaction reads |
| `@@relaychain_last_write` | It holds the position of the session's last confirmed write. A write that changed nothing, or failed, gives the position that it read |
| `@@relaychain_min_position` | Reads wait for this position, or fail with error 1297, as they do if a promotion has undone it, or a change that it showed |
| `relaychain_epoch()` | It gives the [epoch](../docs/internals/primary-group.md#contradiction-and-promotion) that the transaction reads. A promotion begins a new one, and gives no lost position to another change |
| `@@relaychain_min_epoch` | The epoch in which the minimum position was written. It is needed only across a promotion by an earlier release, which used positions again. The default, -1, checks nothing |

`SHOW STATUS` has the variables of MySQL's that a node counts, and leaves out the others, such as InnoDB's.
`mysqladmin status` works too.

| Scope | Variables |
|---|---|
| The node | `Uptime`, `Queries`, `Threads_connected`, `Threads_running`, `Connections`, `Max_used_connections`, `Aborted_connects`, `Aborted_clients`, `Connection_errors_max_connections`, `Prepared_stmt_count` |
| The connection, or with `GLOBAL` the node | `Questions`, `Slow_queries` (those that were logged as slow), `Bytes_received`, `Bytes_sent`, and `Com_select` and its kin for the common statements |
| The connection | `Ssl_version`, `Ssl_cipher` |

Statements inside a stored procedure or an `EXECUTE` are not counted.
