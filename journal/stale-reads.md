# Reads on a stale node

**Problem.** A node that is cut off refuses every read after `max_staleness`. A tile server would rather have old tiles, and a commit that is
named by its hash is the same at any position. But a statement that names a hash can also reach refs: through a second table, `dolt_branches`,
`hashof`, a view, or the list of databases.

**Options,** of which only the last was built.

- Decide from the syntax that a statement needs only hashes. Every way to a ref would have to be known, now and later.
- Run the statement, and on a refusal run it again without the bound. A voter would wait twice for its majority.
- Give the statement a view that has the chunks, and fails at every ref (`repo.Outdated`). Whatever was forgotten fails safely.

Two steps had to ignore that failure, because the planner opens a database's head even for a table `AS OF` a hash: finding the database, and looking
for a view. If the commit then has no such table, the answer is the refusal and not "no such table". The same goes for an unknown hash, which may only be new.
Such a view ends with its statement, or a connection without autocommit would stay stale after the node had recovered.

**A connection could not get in.** Logging in with a database opened its head, so a client was refused before it could set its own bound. Choosing a
database now passes on a node that has had its first proof. The price is that a stale node no longer turns such clients away at the door.

**Voters.** A voter applies only what a majority confirmed, so what it shows is a true earlier state, and its last read barrier is a proof like a follower's.
It uses a connection's bound only when it has no majority. For a read by hash it first tries the barrier, for up to 5 s: it cannot know beforehand that the
statement needs no ref, and one that does should outlast an election.

**A tighter bound** than the node's would mostly fail, since a follower asks for a proof only every 2 s. So it asks for one more, and waits.

**`serve_without_proof`** is the operator's way round all of this, for one follower. A connection's own bound needs a change in every client, and a
first proof, which a node that restarts during the outage never gets. The switch needs neither. It is off by default because an old disk would then show
deleted branches again, and so each answer carries a warning and status calls the node `unproven`.

## A stale node has stale rights

**Problem.** An outside check cut a joined replica off, removed a user and ran `wait`. That succeeded after 10 s, when the replica left the roster, although it
served the user for 20 s more. The user could then set a bound of a week, since by default nothing capped it. Looking for the same kind found four more ways: a
read by hash, a transaction that was already open, a voter without a majority, and a node that was forgotten while it was cut off.

**The cap is now `max_staleness` unless it is raised.** A commit is the same everywhere, but the right to read it is not. So every node has one limit past which
it answers nothing, and it tells the primary that limit when it joins.

| How `wait` learns of a node that has gone | Outcome |
|---|---|
| Keep it in the roster until its limit | With a cap of a week, a pod that was killed is a fault in the status and holds the floor for a week. It also misses forgotten nodes |
| The leader remembers it | Lost at an election, which is likely in the same outage |
| **The roster keeps each follower's limit, apart from its membership** | Status, alerts and the floor are as before. A new leader counts the silence afresh, which errs on the safe side |

The price: a killed node cannot be told from one that is cut off, so `wait` takes up to 33 s after a kill. A follower that stops cleanly says so, and costs nothing.
