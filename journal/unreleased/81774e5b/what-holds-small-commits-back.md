# What holds small commits back

This is the fourth try, after [two on a busy machine](../../commits-a-second.md) and [one on idle cores](../../small-commits-on-idle-cores.md). **Nothing in it gained more than the noise,
nothing was kept, and the three targets are given up.**

| Three runs beside PostgreSQL 18 | Ours | PostgreSQL | Cost | Target |
|---|---|---|---|--:|
| Commits a second, 32 writers of one branch | 4,981; 5,142; 5,167 | 13,589; 14,041; 15,030 | 2.7; 2.7; 2.9 | 2.0 |
| One row, until it is readable behind a relay, ms | 3.1; 2.9; 3.7 | 1.6; 1.8; 2.5 | 2.0; 1.65; 1.5 | 1.0 |
| 1,000 one-row statements in a transaction, ms | 204; 210; 231 | 218; 222; 241 | 0.94; 0.94; 0.96 | 0.7 |

These are from an idle virtual machine of 32 cores, with three voters, a relay, a replica and a million rows. That build still lingered (see below), which bears only on the last row.
The rest is from two such machines, and a trial build with counters in each stage and switches that changed while the cluster ran. It had no handling of failures, and is not in the history.
A variant ran for 1.5 s, once or twice. Runs of the unchanged code gave 4,400 to 5,250, and once 3,600 while the host took CPU away.

## Commits a second

7,500 a second needs 4.3 ms for each writer. The roofline of this design is about 9,500, since the turn takes 105 µs and is one at a time.

| Mean ms, at 4,950 a second | The statement | Own leaves | Waiting for the turn | The turn, and a thread after it | Writing the commit, in order | Packing | Waiting for the write ahead | Raft and applying | The reply and the client | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| | 0.69 | 0.09 | 0.81 | 0.16 | 0.51 | 0.20 | 0.61 | 2.58 | 0.78 | 6.43 |

The first and the last stage are remainders. Of Raft's share, a sync is 0.65, the wait for the sync before it about half of that, and applying a batch of four 0.29.

| Design | Its own stage, µs | A second |
|---|---|--:|
| Unchanged, on the first machine | | 4,760; 4,560; 4,670; 4,630 |
| One goroutine takes the turns of all waiting writers | the wait for the turn: 900 to 670 | 4,450; 4,510 |
| The same, and it stays awake for 200 µs | 660 | 4,090; 4,250 |
| Whoever gives Raft a write also gives it those that wait behind | the wait for the write ahead: 640 to 560 | 4,130; 4,610 |
| Each write is confirmed as it is applied, not with its batch | a batch: 295 to 410 | 4,410; 4,410 |
| The log's writer yields to the acknowledgement before its next sync | none | 4,380; 4,490 |
| Those together | | 3,940; 4,310 |
| **From the turn into Raft without waking the writer:** those, and four threads that stay awake to write, pack and propose | writing the commit: 910 to 220, but 540 to reach a thread | 4,160; 4,440 |
| The same with [the crew](../../a-crew-for-bursts.md) | | 1,690; 3,580 |
| No yield when the turn is passed | the wait for the turn: 7,300 | 2,870; 2,890 |
| Unchanged, on the second machine | | 5,250; 4,820; 4,950; 4,410 |
| Writers spin for the lock under which commits are written | writing the commit: 520 to 210 | 5,100; 5,350 |

I expected the batch from the turn into Raft to gain a fifth. What one stage saved went into the waits of the next. Hashing a batch in lanes was not built, since it would
only shorten the turn, which is busy half of the time. The last row may be worth 5%, and is the one to try again.

These are no designs, and only show where the limit is:

| | A second | |
|---|--:|---|
| All data directories in memory | 5,530; 5,780 | A sync takes 26 µs, and Raft and applying still 1.6 ms |
| Real-time priority for all threads | 5,500; 4,620 | The leader's threads wait 40 µs a commit for a core, and not 600. The three waits fall from 1.9 ms to 1.1, but a sync then takes 1.1 |
| That, with the batching and the spinning | 4,690 | The three waits are 0.65 ms, and a sync 1.4 |
| `SCHED_BATCH`; slices of 100 µs | 4,600; 4,800 | |
| No collection of garbage | 4,020 | |

So about a third of the time is waits that keep commits in order, and much of that is for a woken thread which the kernel has put on a busy core. Where that is removed,
the syncs of five nodes on one disk take the gain. I did not find out why they slow down, nor try both cures at once. Beneath it is the format: a commit costs the five nodes
2.9 ms of CPU, and PostgreSQL's 0.55. Letting transactions share a commit would save most of that, and break a promise.

## One row

| µs | The statement and the barrier | Trees and the commit | Packing | Raft: a sync | Raft: two hops and their wake-ups | Applying | The reply, two hops and the read | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| | 520 | 170 | 170 | 630 | 380 | 180 | 830 | 2,880 |

The stages are means and the total a median, so the remainders are rough. The roofline is the sync and six messages at about 150 µs: 1.5 ms, which leaves 0.2 for all work.
The third try built three designs, and [has their gains](../../small-commits-on-idle-cores.md#one-row). It measured 2.5 to 2.65 ms on other machines. The two builds were not run side by side.

Two bounds say that no further one reaches 1.7. On the first machine, where it took 3.25 ms, it took 2.63 while no core was allowed to sleep, 2.75 with no disk, and 2.25 with both.

## A thousand statements

| ms | Running them | The replies, the client and two wake-ups each | `COMMIT` | To the replica | All |
|---|--:|--:|--:|--:|--:|
| | 100 | 92 | 16 | 3 | 211 |

The target is 155, and the roofline is the 92. A statement takes 33 µs of CPU by a profile on a busy machine, and 100 here, probably since it wakes on a cold core.
Over a third of that CPU finds the row, and no other part has a sixth.

| Design | |
|---|---|
| A session keeps the plan for each shape of write | Built earlier, and kept. With the other work on trees it took the cost from 2.6 to 0.9 |
| After 16 quick statements, the connection **lingers**: it polls its socket for 200 µs before it sleeps | Built, in the commit "Stay awake for the next statement of a long transaction from a near client", and taken back |

On three cores of a busy machine lingering took the median from 243 ms to 166, and I believed it. On the idle one it lost in each of four pairs: 230, 230, 212 and 239 ms
against 221, 216, 196 and 212. I suppose that the client is otherwise woken on the server's own core, which is awake, and now had to wake another.
