# What safety and strain cost

Fencing, dating by several clocks, checks for lost files, the pass for collations, turns and couriers all touch the way of a
write or a read. This is `db34dfc` against `97ae7149`, which has them all, in three alternating runs on an otherwise idle
machine of 32 AMD EPYC cores. One generator drove both, and no answer was wrong.

| | `db34dfc` | `97ae7149` |
|---|---|---|
| Point queries a second and core | 25,133; 27,700; 26,990 | 26,206; 26,332; 27,525 |
| Ranges | 15,862; 18,086; 17,572 | 16,936; 16,463; 17,110 |
| By an index | 16,034; 18,250; 18,148 | 16,216; 16,124; 17,232 |
| Changes a second, 64 writers on 200 branches | 6,747; 7,540; 7,784 | **5,868; 6,002; 5,877** |
| Commits a second, 32 writers on one branch | 3,720; 4,275; 4,411 | **3,777; 3,705; 3,742** |
| One row over links of 80 ms with 1% loss, p50 in ms | 46.1; 45.4; 45.4 | 45.6; 45.5; 45.7 |
| The same, p99 of 400 | 54.2; 84.6; 47.4 | 47.8; 47.8; 48.0 |

The rates are of `relaychain-check bench --data 20MB --branches 200 --relays 1 --replicas 1` with the scenarios `reads`,
`writes` and `branch-writes`, on 16 cores. The lag was measured meanwhile on the other 16, with real packets.

Reads and lag are within the noise. **The highest rate of writes fell by 22%, and on one branch by 12%.** It is still 30 times
the design's 200 a second, but commits a second are a target too.

A profile of both on six cores shows no single cause. System calls gained 1.3 points of the samples, the Raft log's append 1.0,
the origin's check of its own bundle 1.0, a statement 1.6, and the barrier's wait for writes in flight 1.2. The suspects that were
not taken out one by one are two `stat` calls for each sync of the Raft log, and the milestone's write for each applied batch.
