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

The price falls on `BEGIN` by users who may write. Autocommit reads, `READ ONLY` and read-only users stay local. So do the later views of
`READ COMMITTED`. In 81774e5b each of its writes took a latest one, but that is Django's default level, and a view that is no older than the
transaction's start is all that `REPEATABLE READ` has. A node that is past its own bound does not wait: it refuses, reads a commit by its hash,
or serves without proof, as for any read.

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

The voter builds its own proposal from the branches and tags of the one that it is sent (`ingest.Vet`), and holds new rows and commits to the rules
of a push. It leaves out one check of a push: that a
limited user brings the chunks which that user may not read. It also leaves out [checks that may go by the time zone](bugs/follower-refuses-rows-of-another-zone.md).
An honest follower has applied the rights, and a dishonest one has all chunks anyway.

One connection carries one errand at a time. So a big commit holds up no other, and turns and locks end with their connection. A session's
writes take the connection of its turn or locks. Otherwise writers that wait for a turn could fill the pool, and keep out its holder.

## Generated keys

A draw for each `INSERT` would be the old cost again, so a follower keeps a range. It cannot see that the group has dropped a counter, but it
sees the incarnation of the counter's [ceiling](auto-increment.md). Ranges grow as a voter's do, so the first 100 inserts into an `INT` key take
about six draws. Only 64-bit columns start at 256: a range that another node passes is lost, and gaps of that size would soon use up a narrow column.

At first, sessions drew side by side and spoilt each other's ranges: 200 clients with one insert each used 923 values. Waiting for the draw
that is under way made that 202.

A voter reads the latest position before each draw in an open transaction, to pass over keys that clients have given meanwhile. A follower does not,
since that is a round trip for each `INSERT`. It can then generate a key that was given elsewhere within its lag. The same happens on a voter while the
other client's transaction is open, and no value is generated twice.

## Errors

In 81774e5b a voter's error matched a sentinel if the texts of their innermost errors were equal, so rewording one would have changed what a follower
does. Now each sentinel that a follower acts on has a number (`uplink/refusal.go`), and the voter adds the MySQL number that its own client would get.
A voter's own trouble, such as a damaged disk, arrives only as "unavailable".

## What the port had to mend

The feature was written in 81774e5b, and the product had since gained many checks. Some gaps were found by reading. For the rest, all 381 tests of
`sql/server` were run with each server behind a follower (`go test ./internal/sql/server -follower`). 30 failed. Those that showed a fault are
below. The others hook into a voter's queue, early views or lock board, which that stand-in hides, or expect error 1180 where a follower finds the outcome.
`TestAtAFollower` keeps 24 such tests in CI.

| As it was, on today's code | Found by | Cure |
|---|---|---|
| A protected read of a diff, a log or a ref protected nothing | reading | Such a transaction goes as a proposal, and `Vet` keeps its watches |
| Generated keys and moves of a branch used the sequencer, which a follower lacks | reading | `repo.Progress`; the voter waits for contested turns on the follower's behalf |
| A row that was changed and changed back did not clash | reading | A follower's draft has its check of rivals, and a whole follower keeps summaries for long transactions |
| A draft skipped `CHECK` constraints, and a proposal the landmarks; neither asked for memory | reading | The rules of a push, and a statement's share of `memory_limit` |
| A failed or repeated statement kept its named locks | reading | One set of rules over two keepers, near and distant |
| A read lock took a program back behind its own write at another node | reading | The log is searched on any node that takes writes |
| A promotion took a follower's write through the promoted voter for one that nobody was told had failed | reading | It counts as from outside, and needs the operator's word |
| A write that a promotion had set aside would have been confirmed by its entry | reading | The outcome is unknown across a promotion |
| One client got gaps, and 100 rows used up a `TINYINT` | the tests | The voter names the counter's life, so the first range is kept; a range that continues the last is joined to it |
| A counter that had leapt to its end did not come back | the tests | One more draw, without the follower's memory or headroom |
| A renamed table generated values again | the tests | A rename asks the voter |
| `RELEASE_LOCK` gave 1 for a lock of an earlier tenure | the tests | The coordinator says whether it was valid |

Giving a range's unused end back to the voter would also close the gaps. It was not built: an errand that is sent twice could give back another's values.

## Result

`go test ./test/faults -run TimeADistantEditor -full -v` has three voters, and adds 40 ms each way to the links of the editor's region. The changeset
is 20 lookups, 20 updates and 5 inserts with generated keys, in one transaction. All nodes shared four cores of a busy machine. These are all five
tries of one run, in ms:

| | At the leader | At the nearby replica |
|---|---|---|
| The changeset | 3,860, 3,835, 3,840, 3,837, 3,843 | 280, 191, 187, 191, 183. The first also draws keys |
| The same under `READ COMMITTED` | not run | 196, 193, 201, 194, 186 |
| One `UPDATE` in autocommit | 86, 85, 88, 89, 86 | 183, 178, 173, 172, 175 |

In an independent, model-run trial of 81774e5b, a distant transaction lost all 65 races for a hot row, and a writer's ORM reads failed after 10 s
without primaries. Neither was measured again, and nothing here changes them.

### The checks

`TestWritesAtFollowersInAStorm` sends half of the storm's writes through four followers. It ran 14 times, two at a time on four cores, and 12 runs passed.
In the other two, the check of a release, which is dozens of queries in a row, twice did not end within its 15 s. The machine's load was then over 200 on 32 cores.
In the run that was looked into, plain reads at that voter were answered throughout, in a median of 730 ms. No run broke a promise about writes.

It first had `TestStorm`'s 15 nodes and all its readers. On four cores of its own that passed once. Two runs that shared those cores with the SQL
tests each had one violation: a scan of 24,000 rows at a voter, begun before the first fault, got no answer in 15 s. That is put down to the load,
since setting up took 60 s in place of 17, but it was not proved. The storm now has nine nodes, so that it adds less to CI.

Of 14 more runs by an independent, model-run test, one found that a voter which fell out of touch refused the write for good. With that mended, the seeds 1 to 20 all passed, on six cores each of a busy machine.

No storm had caught a planted resend, since the loss of an answer alone is rare there. `TestAFollowersWriteWhoseAnswerIsDroppedLandsOnce` drops the
answer to six kinds of write, and `test/planted` has that resend.

### In 81774e5b

These are rough: three cores of a machine at a load of 22 to 25 ran three voters, a relay, two replicas and the client, with 40 ms added each way.
It made 100 changesets of 50 lookups and 50 updates in each case.

| ms | Least | Median | Ninth decile | Most | Mean of `BEGIN`; of the statements |
|---|--:|--:|--:|--:|--:|
| A quiet branch | 180 | 189 | 199 | 204 | 85; 16 |
| Beside three writers at the voters | 184 | 218 | 242 | 275 | 90; 30 |

With no delay, `LOAD DATA` of 200 MB took 7.8 and 5.1 s at a replica, against 6.0 and 4.4 at a voter.

A storm of four minutes, with three voters and half of the writes sent to followers, had 6,163 confirmed writes and no violation. Four safeguards were
taken out to see their tests fail: the `latest` view, the origin's check, the ceiling's incarnation, and the tie of a holder's writes to its connection.

## Corner cases

These add to [the guide to editing](../docs/guides/editing.md).

| | Round trips |
|---|--:|
| A transaction of any length, a write in autocommit, or a branch procedure | 2 |
| A read in autocommit, a `READ ONLY` transaction, or anything by a user who may not write | 0 |
| Preparing a write outside a transaction; a new table; a call on a named lock; a new range of generated keys, and for them a look at branches that the node lacks | 1 more |
| A statement that runs again; `--amend`; a `dolt_commit` of earlier writes; protected reads of other branches or of history | 1 to 3 more |

- The primary checks the user's password again. An account that only the follower's users file has gets error 1227.
- The primary holds new rows to [the rules of a push](../docs/guides/dolt.md#what-dolt-does-not-heed), but for checks that may go by the time zone.
  So a table whose rows already break a check, as a mirror's may, is renamed or brought back only at a primary.

A write whose answer was lost is sent again only if it can never land. `IS_USED_LOCK` adds 2^31 to the id of a connection
on another node.

With `@@relaychain_max_staleness` or `serve_without_proof`, a transaction on a node that is cut off begins at the node's
  own position. Its commit is checked as always.
