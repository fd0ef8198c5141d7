# One row, and commits a second

*The first try was [never released](unreleased/README.md). [The second](#the-second-try) was, and there is [a third](small-commits-on-idle-cores.md).*

**Problem.** With three voters, a relay and a replica, 32 writers made a third of the commits that PostgreSQL does with a quorum of
standbys and a cascade. The targets were twice the rate of `9cc68fa`, and PostgreSQL's median for one row. **Both were missed.**

## The roofline

A one-row commit rewrites about seven chunks of 20 kB together: three levels of the table, its root value, the commit and its closure.
PostgreSQL writes about 200 bytes. These are µs a commit, from profiles and execution traces of 32 writers on an idle machine of 32 cores.

| Stage | Runs | Limit | Measured | So at most, a second |
|---|---|--:|--:|--:|
| Parse, plan and run | in parallel | 20, a lookup | 370 | |
| Build the transaction's own tree, and on a shared branch list its rows | in parallel | 30, the hashing | 110 to 170 | |
| **The turn:** replay on the commit before, and write the commit | one at a time for a branch | 35, the hashing | 130 to 160 | 6,300 to 7,700 |
| Pack | in parallel | 10 | 160 | |
| The Raft round | in batches | 1.5 syncs and two hops: 750 | 2,500 | |
| Apply, on each voter | one at a time | 10 | 60 to 70 | 14,000 |
| Unpack and apply, on a follower | one at a time | 25 | about 100 | 10,000 |

32 writers wait for their own commits, so 9,000 a second needs a mean of 3.5 ms. At first it was 8.6 ms on twelve cores: 3.3 for the Raft round,
1.2 for the read barrier, 1.1 for the turn, 1.4 in Go's run queues, and the rest running. A sync took 0.42 ms at the median and 2.4 at p99,
since the stores flush to the same disk. No function has 3% of the profile.

One row alone takes about 0.5 ms to parse and plan with cold caches, 0.5 to build and pack, 1.3 for the Raft round, 0.25 to apply and
answer, and 0.7 for two hops and the client's two queries.

## What was tried

The machines differed by more between runs than most changes gain. So only these were measured apart, mostly once.

| Change | Gain | |
|---|---|---|
| A busy leader runs a statement on what it knows to be committed, and needs the barrier only to show that it still leads | alone, none: the wait only moved, since a round takes as long as planning did. With the barrier awaited after packing, its share of all waiting fell from 21% to 10% | kept |
| One acknowledgement for the entries of a sync | 5% on many branches, and a tenth of a follower's CPU | kept |
| The leader appends the writes that came during a sync in one message; writers take the core's lock twice and not five times | the waits for that lock, 9% of all waiting, went. The rate rose by less than the noise | kept |
| One goroutine takes the turns of the waiting writers | I expected a warm cache to halve the turn. It did not shrink; only the wake-up between turns went | kept |
| New nodes and tables have a small cache of their own | the leader's page faults fell from 19 a commit to between 0 and 9 | kept |
| `heap_growth_percent = 800` | a quarter **fewer** commits on one branch: fresh pages cost more than collections | not taken |
| `cpus = 12` of 32 | 10 to 25% more commits, as fewer threads spin and wake | left to the operator |
| Tie a write to the leader's term, and have no barrier | not built: a leader that is cut off would answer "unknown" where it says "safe to try again" | |
| Cached plans | not built. Parsing, binding and analysing are 8% of a commit's CPU over the five nodes, and 0.35 ms of one row | |

## Result

Three alternating runs of 3 s each, on an idle virtual machine of 32 cores, with a million rows and an index, and all writers at the leader.
The new side is `3a17b3c`, and so has the other changes of this release too. In its third run the host took 10 s of CPU away.

| | `9cc68fa` | New | PostgreSQL 15 |
|---|---|---|---|
| Commits a second, one branch | 3,516; 3,953; 3,857 | 4,823; 4,947; 4,345 | 11,682; 14,091; 11,199 |
| On 32 branches | 3,949; 4,673; 4,364 | 7,011; 7,503; 5,346 | |
| CPU of all five nodes for one of those, ms | 3.8, 3.4, 3.6 | 2.4, 2.3, 2.4 | |
| One row, from submitting to readable on the replica, median ms | 3.81, 3.54, 3.67 | 3.61, 3.44, 3.80 | 2.19, 2.16, 2.37 |

That is 1.25 and 1.6 times the rate, and no change for one row. On twelve cores of a busy machine the rates were 1.3 and 1.4 to 1.5 times, and one
row was slower in both usable rounds: 4.7 and 4.5 ms against 4.2 and 4.0, with PostgreSQL at 3.0 and 3.4. I did not find out why.

The generator was a throwaway. It checked every timed read, and each writer's last row on the replica. The nearest scenarios of the benchmark are
`branch-writes`, `writes --only-edits` and `branch-lag`, each with `--writers 32 --hops 2 --replicas 1`.

## What is left

- The turn. Writing the commit could overlap the next replay, which would take a quarter off it.
- On a shared branch a transaction builds its own tree only to list its rows again. Its pending edits could be replayed as they are.
- The rest is the format: every commit is a whole Dolt commit, which five nodes each rebuild, hash and index.

## The second try

These figures are from five cores of a busy machine, and rough. There the rate is bound by CPU: 1.7 ms a commit over the five nodes, against PostgreSQL's 0.4.
The limit for hashing 20 kB on five nodes is about 0.15 ms. Half of the CPU is the leader's, and of that Raft, its disk and applying are 15%. The rest builds,
packs and checks trees.

| Change | Its own gain | |
|---|---|---|
| A busy leader [proposes on a premise](proposing-on-a-premise.md), and has no barrier | Not measured apart. With the quick path for keyed statements, 1,820 to 2,560 a second, and one row 3.3 to 2.7 ms | kept |
| One acknowledgement for the entries of a sync | 1,957, 2,244 and 2,252 a second to 2,386, 2,494 and 2,220: about 6%, and hardly beyond the noise | kept |
| The leader's entries leave before its own sync begins. They had waited for another thread to wake | The first send ends after 40 µs and not 85 to 110, and the leader's sync begins 40 µs later. Too little to see in the whole | kept |
| `O_DIRECT` and `O_DSYNC` for the Raft log | In a loop by itself, 340 to 500 µs against 320 to 420 | not taken |
| The leader gathers writes into one message | The first try found less than the noise | not redone |

With all changes of that day, two runs beside PostgreSQL 18 gave 2,790 commits a second against 1,880 for `db34dfc`: a cost of 2.9 times PostgreSQL's and not 4.5.
One row cost 1.3 and 1.5 times, and `db34dfc` 1.7 and 1.05, which is noise. **Both targets, 2.0 and 1.0, were missed again.**

One row at the leader, in µs, from one execution trace:

| Statement, with the barrier | Build, pack and check | To the first acknowledgement | Of that, a sync | Apply and answer |
|--:|--:|--:|--:|--:|
| 390 | 560 | 790 | 570 | 230 |

Of the [suspects for the lost 22%](what-safety-and-strain-cost.md), the two `stat` calls take 15 µs for each sync and the milestone 5 µs for each batch, so they stay.
The origin's check of its own bundle is 6% of its CPU. It stays too, since it is what keeps a damaged write from being confirmed. That scenario was not run again.
