# Taking turns

## The problem

Beside 8, 64 and 200 scans, a replica of two cores showed a one-row change after 123 ms, 1.3 s and 4.5 s. With `cpus = 64` eight scans did little harm, which pointed at
Go's scheduler and not at a lock. A goroutine keeps its processor for 10 ms, and one that the network has woken joins the end of the queue. So each hand-over on a change's
way waits for a round of all scans: 64 × 10 ms / 2 = 320 ms, and a change has several.

**The limit** is the lag of an idle node, about 3 ms here, plus the wait for a processor. Two processors that each look up every q are met after about q / 3. A look costs
about 10 µs, so q = 500 µs adds 0.2 ms to each step and takes 2% from the scans. Neither depends on the number of scans.

## The designs

| | Design |
|---|---|
| A | More processors, so that Linux schedules, as it does for PostgreSQL. It is only the setting `cpus = 64` |
| B | Slots. Go gets twice as many processors as there are cores, and long work takes turns of 2 ms in half of them. A slot lapses after 4 ms, so that a holder that blocks cannot deadlock others. Commit 492bf96f, run with `cpus = 4` |
| C | **Idle turns.** Long work parks itself after each quantum, and is let go on only when a processor has nothing else to run. Go says when that is, though not on purpose: it polls the network only then. So a dispatcher writes to an eventfd, and waits to hear of it from the poller |

All figures are rough. They come from one run of 5 s each, on a virtual machine with a load of 15 to 30, where the speed of one core varied by a quarter between runs. The
replica has two cores and a table of 500,000 rows, and takes 200 changes a second. Idle, its lag is 3 ms and a point read takes 0.9 to 1.4 ms, most of that in the generator.
B and C were measured before the last two changes of the next section.

| Median and p99, ms | Before | A | B | C |
|---|---|---|---|---|
| Lag beside 8 scans | 123, 249 | 5.7, 31 | 3.4, 12 | 3.3, 8.4 |
| 64 scans | 1,318, 2,873 | 119, 1,116 | 3.0, 14 | 3.2, 8.3 |
| 200 scans | 4,463, 6,907 | 2,766, 5,211 | 3.2, 12 | 3.0, 8.2 |
| 500 clients that group 2,000 rows | 430, 836 | 1,271, 4,327 | 5.3, 43 | 3.1, 13 |
| 1,000 feeds with rows | 3,489, 5,314 | 9.1, 90 | 3.0, 19 | 5.9, 30 |
| Point read beside 8 scans | 71, 206 | 2.4, 19 | 1.0, 6.3 | 1.0, 1.9 |
| 64 scans | 752, 2,709 | 16, 772 | 0.7, 6.8 | 1.1, 4.6 |
| 200 scans | 2,064, 6,141 | 118, 392 | 0.9, 9.4 | 1.0, 2.6 |
| Cores busy with 8 scans, of 2 | 1.99 | 2.00 | 1.90 | 1.95 |
| Pages of the feed in 7 s, and cores busy | 4,936 | 4,865, 1.98 | 1,130, 0.95 | 3,580, 1.86 |

A only moves the cliff. B and C have the same medians, and C has the shorter tails beside queries, since B's spare threads still wait for Linux to give them a core.
B lost most of the feeds' throughput: a page that waits for room holds its slot until that lapses. To cure it, every wait in the SQL engine, the store and the voters would have to
give the slot back, now and in every later change. In C nothing is held, so nothing has to be marked. C also leaves `GOMAXPROCS` alone, so a container's quota and the
collector's share stay as they were. **C was chosen.**

C depends on the order in which the runtime looks for work, but only for its speed. `TestWhatArrivesFromTheNetworkPassesAllTasks` fails if a later Go changes that.

## What each change gained

| Change | Effect |
|---|---|
| First version: one dispatcher, turns of 250 µs | The medians above, but 8 scans kept only 1.7 cores busy, and 2 scans 1.5. A benchmark of the package had shown a loss of 5%, so my guess of "a few system calls" was wrong: a processor that ended its turn while the dispatcher ran on the other found nothing, and its thread slept |
| Turns of random length | 2 scans: 1.48 to 1.61 cores |
| A second dispatcher | 8 scans: 1.74 to 1.93 cores |
| Turns of 1 ms, in place of that | 1.74 to 1.95, with no visible cost to a point read. 500 µs and two dispatchers were taken. The quantum grows with the processors, so that the dispatchers' work stays the same |
| No `Gosched` after the poll | Nothing for throughput, and 0.2 to 0.6 ms more for a point read. Dropped |
| A turn for each pair of a join, not each left row | A test with 140 joins took 52 s, since turns overran, and the queue was then granted extra turns for having waited. Now 8 s, and it is owed only time that its own tasks did not take |
| A planned statement waits for its first turn if goroutines pile up | 500 clients with statements of 0.3 ms never reach the end of a turn. They queued only while somebody else did, and the p99 of lag stayed at 200 ms. Now 15 to 40, and the median 4 to 5, from 107 to 143 before turns |
| Three such first turns for one whole one | Made with the last change: 1.8 to 1.95 cores busy under those clients |

## The result

| | Median, ms |
|---|---|
| Lag beside 8; 64; 200 scans | 3.9; 3.3; 3.4 |
| A point read beside them | 1.3; 1.1; 1.3, which the generator cannot tell from idle |
| A write on one of three voters, beside 64 scans; 1,000 feeds | 4.4; 4.2, against 2.1 idle |
| Lag below a relay that has 8; 200 scans | 3.0; 3.5 |
| Lag beside 10,000 connections, each with a read every 5 s | 2.9, and 3.2 before |

The machine was too noisy to time a difference of a tenth, so the cost is taken from profiles. Eight scans keep 1.97 cores busy, and turns take under 3% of that. Point reads pay
about 1.5%, with the histogram of their times.

## What it does not do

- Fast lookups took no turns, so 500 clients that sent them without a pause made a change wait 17 to 20 ms. They now [queue in a crowd](a-crowd-of-lookups.md).
- Parsing comes before a statement's first turn, and one step of planning, one function call or the encoding of a page of the feed cannot be split.
- Clones, pushes and `verify` take no turns.
- A thousand feeds with rows are more than two cores can serve at 200 changes a second. They fall behind by up to 4 s, and the node does not.
- Nothing was measured on more than four cores.

## Fairness, and refusing

The queue has a lane for each user and kind of work, and serves lanes in rotation. So a user with 200 scans slows another's one scan by half, and the same user's write or
short query not at all. A query counts as long after 10 ms of turns, and only then can it be refused: nothing says beforehand what it will cost. The bound is 128 for each
processor, where a scan of one second already takes two minutes. It is that high so that 200 scans on two cores, which a user may well mean, are served.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

Replication, Raft and fast lookups go first. Other statements and the change feed take short turns on the cores that
those leave idle. Users get equal shares, however many statements each sends. A statement is *long* once it has worked
for 10 ms, and a user's short statements and writes do not queue behind the same user's long queries.
Fast lookups queue too once hundreds are waiting, each behind its user's lookups of the same form. One that follows a
pause of 20 ms passes those that do not. Clones and pushes take no turns.
