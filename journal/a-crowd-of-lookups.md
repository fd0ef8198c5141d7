# A crowd of lookups

## The problem

[Taking turns](taking-turns.md) left fast lookups out. With 5,000 clients that sent them without a pause to a primary of two cores, a write took 7 to 9 s. Scans, sorts and
1,000 feeds on the same node left the lag under 125 ms.

No lock was at fault. The kernel reports ready sockets in the order in which they became ready, and Go takes 128 of them whenever a processor runs dry. So the backlog stood in
that list, and each message of a voter or an upstream waited for a round of all clients: 5,000 × 40 µs / 2 = 100 ms. The bell of the turns is in the same list. So writes, which
wait for a first turn, got a few dozen in each round, and could not keep up with 200 a second. That made the seconds.

**The limit.** The crowd's own round is 100 ms in any order. All else need only wait for a turn of 0.5 ms at each step.

## The design

Once the bell has gone unheard for 4 ms, a lookup is read, and then waits in the queue of turns. Reading is a tenth of its cost, so the kernel's list empties. Lookups go on queueing while
over 80 for each processor do. On a quiet node they pass, for 48 ns each.

| Not built | Why |
|---|---|
| A second epoll set for clients | A lone query would pay for a hand-over between threads |
| All lookups wait whenever goroutines pile up, as planned statements do | With many cores the round is short, and they would all meet at one lock for nothing. So the test is the round's time |

## What each step gained

All figures are rough. The virtual machine had a load of over 20, the speed of a core varied by half between runs, and the generator shared its cores. These are single runs of 4 s, beside
5,000 clients that a separate process drives. The lag includes a poll by a query at the replica.

| Step | Median and p99, ms |
|---|---|
| Before | Lag below a primary: 4,439, 5,576 (with the clients in the measuring process) |
| Lookups queue | 17, 81 |
| They queue again after they have blocked. At a voter each read waits for a round of the others, and hundreds woke together | 6.7, 60 |
| With it, a lookup after a pause of 20 ms has a flow of its own | The median of a point read beside the crowd: from 126 to 4.5 |
| Each shape of statement has a flow, within its user's share | Lag at a crowded replica, where the poll had waited two rounds: from 147, 388 to 4.5, 18 and 6.2, 54 |
| The lookups' time counts as the queue's | The queue had been owed turns for the time of its own lookups, so batches grew to their bound. In the test, the lookups that pass a write: from 80 to 729, to 80 to 119 |
| A flow for each connection's first lookup | Nothing: the p99 of a point read stayed at 440 to 575. "Try a flow of their own for the first lookups of connections" |

## The result

An independent, model-run rig, with 5,000 clients and 200 changes a second for 8 s. The new build ran before and after the old one.

| The crowd is at | p99 of lag, ms: before | After | Point read, median and p99: before | After | Thousands of lookups in 10 s: before | After |
|---|---|---|---|---|---|---|
| A primary | 8,898 | 57; 79 | 113, 485 | 3.7, 225; 3.2, 378 | 439 | 351; 345 |
| A relay | 217 | 93; 93 | 127, 346 | 5.1, 411; 5.7, 584 | 435 | 399; 469 |
| A replica | 643 | 100; 270 | 180, 1,024 | 6.3, 249; 109, 406 | 272 | 441; 329 |

The primary answers a fifth fewer lookups. It now also takes all of the writes, of which it took under half; I did not measure how much of the loss is theirs. In the run with 270 ms, a write to the
idle primary had a p99 of 172, so the generator was starved too: its clients and its probes share one Go scheduler, and so have this very fault.

| Thousands of lookups a second at a replica, three alternating runs | Before | After |
|---|---|---|
| 1 client | 20, 25, 7 | 22, 26, 21 |
| 32 | 52, 75, 54 | 58, 76, 72 |
| 500 | 52, 51, 42 | 62, 41, 54 |
| 5,000 | 37, 57, 54 | 51, 41, 51 |

The noise hides the cost. In a profile of the first step, waiting in the queue took 4% of the node's time. The least served of 5,000 clients got over four fifths of what the best served got.

## What it does not do

- **When the crowd begins,** all of its lookups come after a pause. A point read of the same user and shape then waits for that first round, of up to 0.6 s with cold caches. In the two runs
  in which I listed the slow reads, all were in the first half second. That is the p99 above, which misses a goal of 250 ms in most runs.
- Pings, logins and the parsing of other statements do not queue.
- Nothing was measured on more than two cores. In a crowd all lookups pass one lock.
