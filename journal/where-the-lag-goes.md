# Where the lag goes

**Problem.** The median lag to the last of 240 replicas was half the target, and the p99 over it. Earlier profiles were flat, and said what
costs CPU but not what a late change had been waiting for.

**Method.** A throwaway build stamped each entry on each node, into shared memory: received, applied, the benchmark's read arrived, that
read ready, answered, and whether Go's collector was marking. On one machine the clocks agree, so the stamps of the last replica can be lined up.
These runs had 105 replicas on 14 cores, at 22,000 queries and 20 changes a second, while the machine's other cores were busy.

| Median ms after a change is due | The middle replica | The last |
|---|--:|--:|
| The first relay has it | 2.2 | 2.2 |
| The client has its position | 2.5 | 2.5 |
| All six relays have applied it | 3.8 | 3.8 |
| The replica reads it from its socket | 3.6 | 5.7 |
| It is applied | 3.7 | 5.9 |
| The read is answered | 4.6 | 6.3 |

**Applying takes 0.1 to 0.2 ms. The rest is the commit, and waiting for a core.** Each change wakes every replica twice, once for the entry and once
for the read. The 14 worst changes of a run were of two kinds: a slow Raft sync, or a process that did not run at all for 10 to 20 ms, so that
its entry and its read were both taken up at the same late instant. The collector was marking on the last replica in 1% of changes, which ends that
suspicion again.

## Kept

| | Effect |
|---|---|
| [Deltas in packs](deltas-in-packs.md) | a fifth of the bytes on the disk that Raft syncs to |
| Bases are read into pooled memory | one allocation for each chunk instead of up to three. Not measured by itself |
| A spare upstream's offer waits 50 ms | It had woken a quarter of the replicas a third time, in the middle of the rush, and offers were 17% of a relay's CPU at 200 changes a second. The simulator had modelled the wait all along. Its effect on lag was within the noise |
| The generator gets 8 of 32 processors | 3.3 cores instead of 5.3, and a p99 of 18 ms instead of 28 in the one quiet pair of runs. **This improves the measurement, not the product**, so older builds are measured with it too |

## Dropped

**Spacing a relay's writes** (`f191c42`), so that a replica takes several entries at one waking. 200 changes a second, three alternating runs:

| | At once | 4 ms apart | 10 ms apart |
|---|---|---|---|
| p50 lag, ms | 8.3, 9.4, 8.6 | 10.6, 10.2, 11.3 | 16.6, 15.9, 17.0 |
| p99 lag, ms | 30, 40, 30 | 119, 41, 50 | 51, 132, 40 |
| Replicas' cores | 4.1, 4.4, 4.7 | 4.5, 4.4, 5.1 | 3.9, 3.9, 4.2 |

I expected 40% fewer wakings to show. But a replica that is behind already finds several entries in its socket, so batching happens by itself just when it is needed.

**Sending to relays before replicas**, by having the other senders yield: the median time until all relays had the entry was 3.6 and 4.1 ms, against 4.3 and 4.0.

**Telling the kernel who matters.** Replicas ran with `nice 10` and `SCHED_BATCH`, and then also pinned, each to one core.
240 replicas on 32 cores, p99 lag in ms:

| | As they come | Lower priority | And pinned |
|---|---|---|---|
| 50,000 queries and 8 changes a second | 27, 18 | 21, 23 | 34, 34 |
| 200 changes a second | 89, 91, 104 | 96, 111, 256 | 48, 83, 63 |

Priority gets the entry to all relays a millisecond sooner, and the last replica no sooner: the same work still has to be done. Pinning helps when
the machine is saturated, and hurts the main figure, perhaps since a replica cannot leave a core that is held up. Neither would do anything for a replica with a machine to itself.
