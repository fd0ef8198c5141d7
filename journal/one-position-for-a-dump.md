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

Behind a balancer all clients have one host, and in containers most have the process id 1. No attribute tells such
namesakes apart, so the rule was made harmless to them. The node remembers the newest position at which a name had a
query answered, and refuses that name a snapshot before it. A dump's connections query only inside their snapshots.
Writes do not count, since only their own session is promised to read them.

## The result

mydumper 0.10 on six tables, under a writer that changes all six in each transaction. Ten dumps each with the default,
`--lock-all-tables`, `--trx-consistency-only` and `--less-locking`, from a replica and from a primary:

| Build | Torn | Failed |
|---|--:|--:|
| db34dfc | 80 of 80 | 0 |
| With the rule | 0 of 80 | 0 |

Other transactions pay nothing. A consistent snapshot looks at each of the node's sessions once.
