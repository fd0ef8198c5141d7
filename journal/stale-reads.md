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

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

A node that cannot prove that it was current within its `max_staleness` refuses reads with error 1297. There are two
exceptions. Neither applies before the node's first proof since it started, and the node's `max_staleness_cap` bounds
both. Without that setting they hold only for [the node's own accounts](../docs/reference/security.md#a-nodes-own-accounts), since a stale
node cannot know which users of the cluster were removed.

- `SET @@relaychain_max_staleness = '10m'` gives a connection its own bound for later transactions, and `DEFAULT`
  restores the node's. A looser bound chooses old data over none, and so may show a branch that was deleted meanwhile. A
  tighter one makes a follower ask for a new proof when it needs to, which takes a round trip to the primary.
  `serve_without_proof` does not apply to such a connection. A transaction that begins with a write ignores the bound.
- A commit is the same everywhere, so a `SELECT` from `` `atlas/HASH`.roads `` or `atlas.roads AS OF 'HASH'` is answered
  at any staleness. Whatever needs a branch, a tag or the position is still refused, as are `BEGIN` and a hash that the
  node does not have. A connection may choose any database meanwhile.

A voter with a majority always reads the latest position. Without one it follows these rules too, but first tries for
5 s: before each read by hash, and before any read within a connection's bound until it has been 5 s without an answer.

For a proxy's monitor, `SHOW REPLICA STATUS` gives the age of a ready follower's proof as `Seconds_Behind_Source`, and
NULL on a node that is not ready. A ready primary has no row.
