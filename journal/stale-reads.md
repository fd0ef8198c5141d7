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
