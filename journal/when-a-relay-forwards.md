# When a relay forwards

**Problem.** A relay can pass an entry on when it arrives, when it has applied it in memory, or when it is on its disk. The entry is
already safe at the primary, so this is a question of time and of what the relay can answer afterwards.

All three were built. 240 replicas, half of them two relays deep, on a quiet 32-core machine; 10 one-row commits a second for 8 s, so 80
samples a run; no queries; three runs, each in the order of the columns.

| Lag to the last replica, ms | After applying (kept) | After the disk (51529bd) | On arrival (fce6d06) |
|---|---|---|---|
| p50 | 16.7, 12.1, 12.4 | 18.5, 15.1, 16.3 | 13.5, 11.5, 12.7 |
| p99 | 73, 188, 66 | 104, 66, 51 | 27, 30, 28 |
| The commit alone, p99 | 31, 82, 55 | 40, 14, 14 | 9, 14, 12 |

**Waiting for the disk costs about 3 ms** over two relays, on a disk that syncs in half a millisecond when idle, and it ties lag to
whatever else that disk is doing.

**Forwarding on arrival gains nothing that shows in the median.** Applying takes a relay about 0.1 ms. Its p99 looks far better, and I
nearly believed it. But the time for the primary to confirm a commit, which no relay can affect, is better by as much in the same runs.
That variant always ran last, and the likeliest cause of that tail is the shared disk; see [flushing-together.md](flushing-together.md).
It also has a real cost: the relay has sent an entry whose chunks it cannot yet give to a follower that asks for one by hash, and it
needs a second path from link to link beside the cursor into the log.

So a relay forwards what it has applied in memory, and its followers read only its log.
