# Small commits on idle cores

**Problem.** [Two earlier tries](commits-a-second.md) cut CPU on a busy machine, and [gained nothing on an idle one](figures-after-datagrams-and-patches.md).
There 32 writers of one branch made 4,100 commits a second to PostgreSQL's 15,000, and one row took 3.6 ms from submitting to readable behind a relay, to its 1.7.
The targets were 7,500 and 1.7. **Both were missed again:** it is now 4,900 and 2.5 to 2.65.

All figures are from an idle virtual machine of 32 cores, with three voters, a relay, a replica and a million rows. A build with time stamps at twenty functions
wrote them to memory that all nodes shared. Each variant ran once or twice, for 3 s or 200 rows, on three such machines. Runs of one build differ by 5%, and
PostgreSQL was not run again. The first machine's caches were cold, and it took 3.7 ms where the second took 3.2.

## One row

| µs, medians | Before | Now | What changed |
|---|--:|--:|---|
| Parse and run the statement | 375 | 330 | it now includes 80 to send the barrier |
| Wait for the barrier | 225 | 0 | the write is built and packed meanwhile |
| Build the trees and the commit | 250 | 165 | no search for traces; work on the tree editor |
| Pack and check | 230 | 160 | fewer comparisons and look-ups |
| Until a follower's sync begins | 280 | 230 | |
| That sync | 580 | 510 | |
| Until the leader applies | 240 | 245 | |
| Apply, until the entry is sent | 200 | 90 | the applier yields to the senders |
| To the relay | 165 | 175 | |
| In the relay | 335 | 45 | it passes the record on first |
| To the replica | 265 | 175 | |
| In the replica | 235 | 210 | |
| The client's statement, reply and read | 345 | 310 | |
| **All** | **3,730** | **2,650** | 2,450 without the stamps |

| Change | Its own gain |
|---|---|
| A quiet leader builds on a [premise](proposing-on-a-premise.md), and proposes once the barrier has passed | I expected 225 µs, and got none: 3.2 ms before and 3.3 after |
| The writer yields its thread to the barrier's links, and the applier to the senders | 3.0 ms to 2.45 and 2.65. A goroutine that is woken by one that runs on waits 100 to 300 µs for another thread. So the barrier had hardly begun when it was needed |
| A quiet relay [shows first](../docs/internals/storage.md#showing-first) even a short patch | 290 µs in the relay; 3.15 and 3.35 ms to 3.0 |
| No barrier if a write landed in the last 20 ms | Not built. It would save 80 µs, and make more outcomes unknown |

What is left is one sync, five wake-ups of a process at 110 to 150 µs each, and 870 µs of work on chunks and SQL with cold caches. PostgreSQL's cascade
does not wait for the quorum, and ours must. Sending the bundle down the tree before it is committed would hide the replica's 210 µs. It was not built.

## Commits a second

There were three limits, each just behind the last. So most changes show in their stage, and not in the rate.

| Change | Its stage, mean µs | A second |
|---|---|--:|
| Before | the turn: 205, and 50 to pass it on | 4,370; 4,420 |
| The turn passes before the commit is written. Whoever needs a commit first writes it | the turn: 150 | 4,480; 4,490 |
| Fewer questions to Go's scheduler | `GOMAXPROCS` fell from 17% of all waits for locks to 2% | 4,280; 4,290 |
| All of the following | | 4,820; 4,970 |
| A chained write is prepared before it waits for the one ahead; no search for traces; cheaper short patches | writing the commit: 82 to 56. Packing: 280 to 195 | not measured apart |
| A writer that would wait builds its own leaves, and **grafts** them in its turn | the turn: 132 to 109, and the wait for it 1,320 to 880 | without it 4,600; 4,850 |
| Followers **rehearse** short patches on other cores | a record: 220 to 115 | without it 4,810; 4,890 |

I expected the turn to be the limit, and it was, but only by a tenth. A follower took 220 µs for each record, one after another, so it could never have
passed 4,900 a second. Each patch builds on the one before. But the leaf and the node above it are half of the work, and seldom changed by the last sixteen
commits. A rehearsal makes them from an older commit, and the real run takes a chunk if its sources and links prove the same. It costs about a fifth more CPU, and runs only
while records are waiting. The graft and the rehearsal gain no more than the noise today. They stay since their stages were 70% and 100% busy without them.

The limit is now the 32 writers' own wait, 6.5 ms where 4.3 are needed:

| The statement | Waiting for the turn | The turn | Waiting for a thread, and writing the commit | Packing | Waiting for the write ahead | Raft and applying | The reply and the client |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.5 | 0.9 | 0.1 | 0.7 | 0.2 | 0.7 | 2.7 | 0.7 |

About 1 ms of that is work. Writers come back in batches, and each is woken five times. A single goroutine that took a whole batch from the turn to Raft would
save three of those, and could hash the batch's nodes in lanes. That was not built. The Raft round alone would still hold 32 writers under 12,000.

| Also tried | |
|---|---|
| Huge pages for the heap | 5% off each stage, and nothing in the rate |
| `heap_growth_percent = 1000` | worse: fresh pages added 230 µs to one row |
| A timer slack of 1 µs | nothing |
| `cpus = 6` or `10` | the same rate |

## Many branches

The [lost 22%](what-safety-and-strain-cost.md) are back. With 64 writers on 200 branches, in alternating runs of 25,000 changes, `db34dfc` made 6,394, 5,152 and 5,286
a second, and this build 7,341, 5,510 and 6,275. The host took much CPU from the last two pairs. Which change did it was not measured.
