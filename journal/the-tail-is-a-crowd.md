# The tail is a crowd

**Problem.** The targets were half of `1252a5d`'s p99 lag at full size, and half of PostgreSQL's on a chain with 24 replicas. **Both are missed.**

**Method.** A throwaway build (`f2ccbd8`) stamped each stage of each change, in every node and in the generator, and had a switch for each trial.
Runs had 3 voters, 6 relays, 240 replicas, 400 MB, 40,000 branches, 50,000 queries and 20 changes a second, on 32 virtual cores of family 25.
The host had other tenants. "Stolen" is the seconds for which those cores waited for the host's during a run, and **it moved p99 more than any trial did.**

## The profile

| ms after a change is due, in a quiet run | p50 | p90 | p99 |
|---|--:|--:|--:|
| The leader starts its Raft write | 1.5 | 2.5 | 5.0 |
| It has applied the entry | 2.9 | 4.1 | 6.4 |
| The generator has the position | 3.6 | 5.6 | 12.0 |
| All relays have applied it | 5.8 | 8.3 | 11.7 |
| The replica that answers last has applied it | 6.9 | 12.0 | 18.1 |
| The generator has that replica's answer | 10.6 | 16.0 | 30.0 |

Counting those due from 5 ms before a change until its last answer, a change was one of 1.6 on average, and the worst twentieth were one of 4.8. **The tail is bursts that queue for cores.**
I estimate 120 ms of CPU for a change, over 240 replicas, the relays and the generator, on the 18 cores that queries leave. In most of the worst changes the
entry was on the replica 10 to 25 ms before the read was answered, so much of the tail is in the generator and its reads.
A read that falls behind proves several changes at once, and counts for them all. A few were one replica that did not run
for 20 ms. I did not find why: a trace of blocked threads showed little but syncs and cold reads.

Without queries, a replica's CPU is flat: the read that proves the change 35%, applying 19%, Go's scheduler and `epoll` 15%, reading the link 8%, the collector 5%, flushing 5%, offers and proofs 4%.

## Kept

**A relay's route flapped.** Offers took more of a relay's CPU than entries did, 28% against 23%, so I printed them. Each voter names itself as the place for writes, and a relay took
that name from every offer, the spares' too. Under writes each replica was therefore woken some 15 times a second for nothing, as in `1252a5d`. Now only the followed upstream counts.
Reports also came in step, since a new route reset every heartbeat at once, so the next heartbeat now comes at a random moment. The two were not measured apart.
Handling offers and proofs fell from 9% of a replica's profile to 4%, although at half the rate of changes. I expected a fifth off the lag. **None shows above the noise.**

## Dropped

One run of 500 changes each, in this order. The first five are from before that fix.

| | p50 | p90 | p99 | Stolen |
|---|--:|--:|--:|--:|
| `1252a5d` | 14.9 | 28.1 | 53 | 51 |
| No trial | 13.1 | 20.8 | 36 | 38 |
| A flush that pauses every 100 µs | 11.0 | 18.7 | 31 | 14 |
| That, and a kernel time slice of 300 µs for voters and relays | 10.6 | 17.2 | 30 | 5 |
| That flush, and next to no heap collection in any process | 13.3 | 22.9 | 48 | 7 |
| `1252a5d` | 20.6 | 67.3 | 141 | 122 |
| No trial | 12.5 | 20.9 | 37 | 25 |
| The short slice for voters and relays | 11.8 | 20.8 | 49 | 17 |
| No read barrier on the leader (unsafe, as a bound), and relays fed first | 11.0 | 17.1 | 27 | 4 |
| The short slice for all nodes, and the pausing flush | 11.7 | 18.0 | 28 | 1 |
| No trial | 10.6 | 16.0 | 30 | 2 |

My first guess was that a flush, which now encodes deltas again, holds a replica's only processor. It works for 0.7 ms, 2.6 at p99, and hardly any of the worst changes met one.
Short slices for all got the entry to that last replica 2 ms sooner, and the generator then sent its read 3 ms later: the same work, in another order. On the chain, leaving out the barrier saved 0.1 to 0.2 ms of 7.5.

**Not built, so these are arguments and no measurements.** Sending chunks while Raft syncs could gain at most those 1.4 ms, and would wake every replica once more in a crowd.
One goroutine for all of a relay's followers would make the same writes, most of whose cost is the kernel's. Applying runs of entries together could save only a part of the 19%. The Raft log was already pre-allocated.

## Where it stands

`1252a5d` and `8798357` in turn, under one generator, with 1,000 samples a run. No answer was wrong. The host was busy, so **the full-size rows show neither a gain nor a loss in p99.**

| ms | `1252a5d` | `8798357` | PostgreSQL 18.6, one run |
|---|---|---|---|
| Full size, p99 | 57, 163, 102 | 158, 122, 87 | |
| Its median | 11.5, 33.6, 12.9 | 25.6, 29.1, 13.9 | |
| Median of the confirmation alone | 3.7, 8.4, 4.0 | 8.4, 9.0, 5.5 | |
| Stolen | 54, 468, 59 | 417, 414, 74 | |
| The chain, p99 | 12.1, 11.7, 12.9 | 12.3, 11.1, 10.2 | 9.3 |
| Its median | 8.2, 8.3, 8.4 | 7.9, 7.6, 7.1 | 5.6 |
| Median of the confirmation alone | 4.6, 4.8, 4.9 | 4.8, 4.5, 4.3 | 2.2 |
| Cores of the 24 replicas | 1.56, 1.58, 1.58 | 0.81, 0.81, 0.80 | 1.04 |

The replicas' CPU on the chain halved mostly because the proving read no longer needs the planner. What is left against PostgreSQL there is the commit, which for it has no quorum.
Half of its p99 is about RelayChain's median confirmation, so nothing below the primary can reach that target.

**One loss is certain.** Removing the direct `UPDATE` (`6e43d26`) made an edit about 0.5 ms later. With 2 replicas on a quiet host, in turn with its parent, the median lag went from
4.0, 4.5 and 4.5 ms to 4.9, 5.0 and 4.9, and p99 from 6.2, 6.4 and 6.6 to 6.9, 6.4 and 6.8.
