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
