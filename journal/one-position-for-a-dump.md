# One position for a parallel dump

## The problem

A parallel dump locks the server, opens a snapshot on each of several connections, and unlocks. It counts on the lock to
stop all writers. Ours stops nobody, so [the dumps were torn](bugs/parallel-dump-is-torn.md).

## The options

| Option | For | Against |
|---|---|---|
| Writers wait for the lock | It is what MySQL does | A lock on one replica would have to stop the primaries, or stop that replica's log and make it stale. Any reader could do either |
| Refuse the lock | Simple, and never wrong | No parallel dump, and no `mysqldump --lock-all-tables` |
| Every transaction on the node shares the lock's position | Works for any tool | One reader could show all users the past, for up to `max_transaction_age` |
| **Only `WITH CONSISTENT SNAPSHOT`, and only of the holder's user** | Dump tools send just that, and applications rarely do | A tool whose workers send a plain `BEGIN`, log in as another user or go to another node is not covered |

Only the last was built.

## What the rule had to keep

Sharing shows an older state than the node has. So the snapshot counts as begun with the lock, and is refused with 1297
where that would break a promise: under `latest`, below a minimum position, or once the lock is older than the bound on
staleness. It is also refused if the user's locks disagree, since nothing says whose worker it is. Taking a fresh
position in those cases would tear the dump in silence. The one exception is a session that has written since the lock,
or has read a newer position. In MySQL it could have done neither, so it is no worker, and it must not go back. Reads were
[forgotten at first](bugs/read-lock-takes-a-session-back.md).

`LOCK TABLES ... READ` promises only that its tables stay. A snapshot takes its position only if one of them has changed,
which in MySQL cannot happen. Otherwise it would be stale for all other tables, where MySQL's is not.

Two first guesses were wrong. The lock was to end with its holder's transaction, but the holder may open a snapshot
itself, and in MySQL keeps the global lock. And a plain wrapper was to count the users of the view, but reading through
replaces a view by one that releases the old. So `vcs.SharedView` does that once, for all its users.

## From a user to a program

Sharing by user made two promises weaker. An application under the dump's login could open a connection, and be shown a
branch whose delete it had just read on another. Three ways out were weighed.

| Option | Why |
|---|---|
| Hold back the whole node while the lock lasts | As above: any reader could stall a node's change feed and its `latest` reads |
| Share only if the node has shown nothing newer to anyone | A node shows an entry by applying it, since `wait` then succeeds. So every dump under writes would be refused |
| **Share only within the process that holds the lock** | Built. That process asked that nothing change until it unlocks, so for it the lock is one transaction |

The C clients, PyMySQL and Go's driver send their process id when they log in. A driver that sends none shares nothing
between connections. Another process of the same user may be a script's worker or a stranger, so under an overtaken
global lock it is refused, where either guess could be wrong.

## The result

mydumper 0.10 on six tables, under a writer that changes all six in each transaction. Ten dumps each with the default,
`--lock-all-tables`, `--trx-consistency-only` and `--less-locking`, from a replica and from a primary:

| Build | Torn | Failed |
|---|--:|--:|
| db34dfc | 80 of 80 | 0 |
| With the rule | 0 of 80 | 0 |

Other transactions pay nothing. A consistent snapshot looks at each of the node's sessions once.

## From guesses to a contract

At 62e3f35c other reads went on, and `UNLOCK TABLES` guessed from process ids whether one had been a worker. Two cases on the lock's own node
[still tore a dump](bugs/parallel-dump-still-torn.md) in silence. No guess can be right, since a worker and an application send the same bytes. So the
operator now tells them apart, by account: a read lock covers its own account on its own node, and what cannot share its position gets error 1297.

| Choice | Why |
|---|---|
| A read is refused before it runs, by its syntax. The fast path declines while the account holds a global lock | One check serves text, prepared statements and cursors, and a refused read leaves no mark that would fail the dump |
| Writes, `BEGIN` and statements that read no data go on | An application that shares the account still writes, and its pool still connects |
| A transaction that began past the lock can never read | A worker may first read after `UNLOCK TABLES`, or after the holder has disconnected |
| A session that has written, or read past the lock, is no longer exempt | Under a table lock, MySQL lets a worker do both. And a failed write, or a pooled connection's old doubt, counted too |
| Only a later position than the lock's is refused | Open transactions go on, and of two global locks the older wins |
| The cover lasts until the lock is released, also past `max_transaction_age` | Or else a slow script would be torn in silence. The error names the connection to kill |
| `mysqldump --lock-all-tables` is not exempt, though it has no workers | That would be one more guess by the program's name. It is the largest cost below |

**A wrong guess.** The first build refused every `SHOW` of definitions, and `mydumper --less-locking` failed 10 times of 10: it lists the tables on a
connection without a snapshot. Letting that through would leave out a table that was dropped meanwhile. So the lock's own program is shown the lock's position.

The real tools dumped six tables of 20,000 rows, ten times each from a replica and from a primary, under a writer that changed all six in each transaction.
An application read one row every few milliseconds on the same node. All were root. None of these 220 dumps failed or was torn, and no write failed.

| Dump | Application's reads refused |
|---|--:|
| `mysqldump` 9.6 and `mariadb-dump`, by default and with `--single-transaction` | 0 |
| The same with `--lock-all-tables` | 75 to 81 % |
| mydumper 0.10, by default, with `--trx-consistency-only` and with `--less-locking` | 11 to 23 %, of a dump of 0.2 s |
| mydumper with `--lock-all-tables`, which takes table locks | 0 |
| mydumper, and `mysqldump --lock-all-tables`, as a user of their own (ten more each) | 0 |

Of 70 pairs of dumps that began within 0.2 s of each other as one user, one of the two was refused in 43. None was torn.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

Locking a view locks its tables. Tables that are not locked stay accessible.

- With only `READ` locks, or `FLUSH TABLES WITH READ LOCK`, the session reads one position until `UNLOCK TABLES`, for up
  to the maximum age of a transaction. It cannot write (error 1099). So `mariadb-dump` and `mysqldump` are consistent on
  any node, with or without `--single-transaction`. Use `mysqldump` for tables with generated columns: as in MySQL, the other's dump of those gets error 3105.
  Give `mysqldump` the names with `--databases`: its `--all-databases` needs one called `mysql`, and otherwise gets error 1235.

A lock is *overtaken* once one of its tables has changed. The global lock, `FLUSH TABLES WITH READ LOCK`, is overtaken
by any write in the cluster. From then until it is released, the user's connections to that node get:

| Statement | Under `LOCK TABLES ... READ` | Under the global lock |
|---|---|---|
| `START TRANSACTION WITH CONSISTENT SNAPSHOT`, by the lock's program | the lock's position | the lock's position |
| The same, by another program | error 1297 | error 1297 |
| Any other read of rows, refs or definitions, or a new read lock | the newest position | error 1297 |
| Writes, and statements that read no data, such as `SHOW PROCESSLIST` | as usual | as usual |

- The error names the lock's connection, for `KILL`. `mysqldump --lock-all-tables` holds the global lock for the whole dump, and mydumper
  only while it starts. Without that option, `mysqldump` and `mariadb-dump` refuse no plain read.
- A transaction that began before the lock was overtaken reads on. One that began under an overtaken global lock may write, but never read.
- A program is known by its host and the process that its driver names (`_pid`). Its `SHOW` statements outside a transaction, and its
  further global locks, share the position too. Behind a balancer all clients have one host, and containers may repeat a `_pid`.
- A snapshot that shares the position counts as begun with the lock. So it gets error 1297 under `latest`, below a minimum position, if the lock
  is older than the bound on staleness or the maximum age of a transaction, or if the program has since written or read anything newer.
- Other users, and plain reads under a table lock, are [not covered](../docs/known-issues.md). If the lock's holder has read nothing, and they have read
  past it, `UNLOCK TABLES` may give error 1213: discard that dump.

**Other nodes are not covered,** as in MySQL. The cluster catches most dumps that a balancer has spread, but promises nothing by that:

- A snapshot of the lock's program on another node waits for the lock's position, and gets error 1297 if that node is past it. For that, locks and
  snapshots ask the leader. A follower goes on without the answer after 2 s. The leader remembers a lock for 10 s after its node falls silent.
- `UNLOCK TABLES` asks every node, and gets error 1213 if the program has read another position there. So it does if the leader is out of reach, a
  follower has stopped or fallen silent during the lock, or a node has started. A table lock asks only if another connection has opened a consistent
  snapshot under it, or if it is overtaken and its holder has read nothing.
- A global lock first waits, for up to 45 s, for a follower that is silent but may still answer reads.
- `mysqldump`, `mariadb-dump`, drivers without `_pid`, and a node that serves without proof ask nobody and wait for nobody.
