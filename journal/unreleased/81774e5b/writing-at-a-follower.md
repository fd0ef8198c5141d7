# Writing at a follower

## The problem

An editor 80 ms from the primaries pays a round trip for each statement, and two if its driver prepares it. So a changeset of 100
reads and edits takes 8 to 16 s. Yet a transaction needs nothing of the group between its view and its commit.

## What crosses the wide link

Only the last was built.

| Option | Verdict |
|---|---|
| The statements, one by one | One address, and as slow as before |
| The statements, at the commit, to be run again | `NOW()`, generated keys and the rows that the client saw may all differ the second time |
| A finished commit, as a push | It is one compare-and-swap, so it loses whenever the branch moves within a round trip. Holding the branch instead allows 12 commits a second |
| The draft that voters already send to [the leader's queue](one-queue-for-a-branch.md) | The voter replays it on the head, so distance costs no race. It also writes the commit, and sends a big one ahead as it would its own |

What is no draft goes as a proposal: branch operations, amends, locks on other branches. After a lost race these hold the branch's turn
from afar, as does a statement that runs again after a clash. So distant writers of one hot row get about one commit for each round trip.
A follower that is silent or behind for 2 s loses the turn, or one slow link would stop a branch for everybody.

## Two round trips, not one

A local view would do for a transaction that commits, since the replay finds each clash. But an `UPDATE` of a row that the follower has
yet to get changes nothing, succeeds, and never reaches a voter. A duplicate key may be reported for a row that is gone. So a view that
may be written on is a `latest` one. Checking only after a refusal would save that round trip, but by then the client has acted on its earlier reads.

The price falls on `BEGIN` by users who may write. Autocommit reads, `READ ONLY` and read-only users stay local.

## A lost answer

| Option | Verdict |
|---|---|
| Ask the same voter what happened | It may be dead, and its write still on a link to the leader |
| Use the follower's ticket in place of the voter's | A restart of the first primary would then not void the write of a lock's holder |
| Both tickets | Taken. Any voter can void the follower's, and the voter's own path is as it was |

So the death of a voter leaves no write in doubt: the follower voids it, looks in its own log, and sends it again.
Unlike [a voter's](fencing-tokens.md), a follower's run needs no compare-and-swap. Each try to begin one has a new random name, and tickets are
given only once that try is confirmed. A late try can only end the living run, which is then begun again. That also lets the list be bounded.

## Trust

Followers have the password hashes, so nothing made from a hash can be a credential. The follower sends the password itself, with each errand.
That needs no login round trip, and lets sessions share a pool of connections. The voter has a quick digest of a password that it has seen.

The voter builds its own proposal from the branches and tags of the one that it is sent (`ingest.Vet`). It leaves out one check of a push: that a
limited user brings the chunks which that user may not read. An honest follower has applied the rights, and a dishonest one has all chunks anyway.

One connection carries one errand at a time. So a big commit holds up no other, and turns and locks end with their connection. A session's
writes take the connection of its turn or locks. Otherwise writers that wait for a turn could fill the pool, and keep out its holder.

## Generated keys

A draw for each `INSERT` would be the old cost again, so a follower keeps a range. It cannot see that the group has dropped a counter, but it
sees the incarnation of the counter's [ceiling](auto-increment.md). Ranges grow as a voter's do, so the first 100 inserts into an `INT` key take
about six draws. Only 64-bit columns start at 256: a range that another node passes is lost, and gaps of that size would soon use up a narrow column.

At first, sessions drew side by side and spoilt each other's ranges: 200 clients with one insert each used 923 values. Waiting for the draw
that is under way made that 202.

## Result

These are rough: three cores of a machine at a load of 22 to 25 ran three voters, a relay, two replicas and the client, with 40 ms added each way.
`go test ./test/faults -run ADistantEditor -full -v` makes 100 changesets of 50 lookups and 50 updates in each case.

| ms | Least | Median | Ninth decile | Most | Mean of `BEGIN`; of the statements |
|---|--:|--:|--:|--:|--:|
| A quiet branch | 180 | 189 | 199 | 204 | 85; 16 |
| Beside three writers at the voters | 184 | 218 | 242 | 275 | 90; 30 |

With no delay, `LOAD DATA` of 200 MB took 7.8 and 5.1 s at a replica, against 6.0 and 4.4 at a voter.

A storm of four minutes, with three voters and half of the writes sent to followers, had 6,163 confirmed writes and no violation. Four safeguards were
taken out to see their tests fail: the `latest` view, the origin's check, the ceiling's incarnation, and the tie of a holder's writes to its connection.
