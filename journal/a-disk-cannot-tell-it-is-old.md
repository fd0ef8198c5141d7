# A disk cannot tell that it is old

Raft assumes that a voter remembers what it promised. One that was restored from a copy does not, and cannot know it. If A and B
commit an entry, B is rolled back and A is cut off, plain Raft lets B and C go on without the entry. In the simulation, trusting
the disk gave a stale read at the eleventh seed.

## Options

**Ask enough of the others to meet every majority** (both of two, three of four) was the plan. Working through five voters on
paper showed two holes, so I never built it:

- R votes for C, and is rolled back. It asks X, Y and Z, none of which has heard from C yet. Then X votes for C too, and C leads
  on R's forgotten vote, while R votes again in the same term.
- R acknowledges an entry and is rolled back. It asks X, Y and Z, which lack the entry. The leader then gets it to X and commits
  on R's old acknowledgement, and R, Y and Z can elect a leader without it.

Both come from a quorum that is completed *after* the question. Raising the term at each restart closes the second but costs an
election each time, and the first needs more rules about pre-votes.

**A new Raft ID at each start**, as a learner, cannot bring a group back after a power loss: changing members needs a leader.

**Chosen:** hear from *every* other voter, or from a leader that has committed a new entry without this one. With five voters
that is no less available than the plan: if three others are sound they elect a leader, and if they are not, the plan needed all
four as well. The voter says nothing to Raft until then, so the leader needs no rule for leaving it out.

## What the library needed

- A heartbeat carries a commit index up to what the follower once acknowledged, and the library panics if that is beyond the log.
  Cutting it to the log's end would be wrong, since an old disk can end in another term's entries. It is cut to what this run
  has acknowledged.
- The leader never lowers a follower's `Match`. Removing and adding the follower, in memory only, resets it without an election.
  With four voters the removal alone would let two commit, so a stand-in that never answers holds the seat.
- A lone voter answers `ReadIndex` before it has committed in its term, from a commit index that is saved lazily.

## What the simulation found

Each of these was my mistake, and the tests over real sockets had passed.

| Seed | Fault | Cure |
|---|---|---|
| 55 | Leader and rolled-back follower traded the same append and rejection with no pause until the next heartbeat; with duplicated messages it grew without bound | reset on such a rejection too |
| 1911 | A removed leader had the longest log, so every restarted voter waited for a candidate that could not stand | only voters' logs set the bound |
| 2287 | **Two histories.** B was replaced and later lost its log, C had missed the change, and A was rolled back to before it. All of the old members answered | also wait for every peer in the configuration, which is not on the disk |
| 1968, 8529, 12129 | A power loss left the longest log with a learner whose promotion was not committed | count only changes that a voter has; append nothing after a change until it is committed; leave out the newcomer's log when the old voters are odd in number |
| 4172 | A learner was made the second voter before its recovery was on disk, and crashed | it says that it is fit only afterwards |

The seeds are those of the simulation as it then was. Seed 2287 is outside the promise if one counts the old members, two of which
had lost data. But wiping a removed voter is normal, so it had to be closed, and it is closed only as far as configurations are
kept up to date.

One case of the learner's log was left. While a group grows from two or four voters, the newcomer's log must count, or a rollback
could lose a confirmed write. If a leader changes and then all voters lose power, both before that promotion is committed, the
group could stop until an operator promoted a node. That [ended](bugs/q21-power-loss-while-growing.md) when learners got only
committed entries.

With those cures, seeds 1 to 20,000 pass: 5.0 million writes, 6.0 million reads, 46,000 old and 17,000 empty disks, and 10,000
changes of members.

Planted faults, and the first seed that caught each: acknowledging before the sync (0), or without the data (0); a leader that
forgets what it proposed (0); sending again into a new term at once (0); trusting the disk (10); voting without catching up (15);
a leader that reads alone (81). They stay in the test.

Porcupine did not finish in three minutes on the first histories, because it tries every subset of the reads that wait out an
election together. Values are unique, so only the first read of a value to end and the last to begin are given to it.
