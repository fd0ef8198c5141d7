# The brief at its size

**The questions.** The storm with 240 replicas last broke "available" 3 to 11 times, on a machine that was shared with other work. Does it still, on 32 cores of its own, now that
voters confirm at the majority? And do the brief's three failures pass there with 40,000 branches? One machine with nothing else on it answers both.

Only separate machines can answer the rest, since one cannot carry 240 replicas at a high rate. Does the whole tree hold 350 changesets a second, with packets of 1,500 bytes
between regions? What do 50,000 queries a second, a slow disk at the leader and a region's power cut cost the last replica?

All runs here are of `10173b19`, and each was made once.

## On one machine

**The three failures pass.** `TestALaggingRelayAnAbsenceAndACycleTogether -full` had 42 faults, 64,357 confirmed writes and 1.1 million answered reads, with no violation. The 40 absent replicas
answered 1.5 to 5.7 s after their return.

**The storm did not get its cores.** The host kept the machine waiting for 40 to 65% of the time during the setup, and for 10 to 25% during the faults. The rest was never idle.
In about 950 faults and 40,243 confirmed writes no answer was wrong and nothing was lost, but **159 reads and 122 writes broke "available"**, of 360,000 that were due an answer. The first writes were refused
during the setup, before any fault, when the voters could not hear each other in time. One replica that had found damage took over 20 s for its new copy. I did not trace the others.

The logs showed something that no promise covers: the replicas borrowed an upstream 66,048 times in 15 minutes, also before any fault. When every node is starved, each seems to let its followers down. [A rule against that](when-all-are-slow.md) came afterwards.

## On separate machines

The setup is that of [the earlier runs](where-the-time-goes.md#method), but each of the 70 machines has 8 cores, so a replica has two. The generator has a machine of its own beside the voters.
Each machine of replicas sends its own share of the 50,000 queries a second, a tenth of them windows, and checks them against the plan. **No answer was wrong,** in 12 million.

| Median; p99, in ms from when it was due | 15 a second | Again | 100 | 200 | Again | 350 |
|---|---|---|---|---|---|---|
| Seconds | 40 | 40 | 20 | 20 | 20 | 20 |
| The statements have run | 28; 109 | 52; 243 | 91; 486 | 60; 586 | 1,271; 4,085 | 2,699; 5,128 |
| It is confirmed | 40; 138 | 77; 321 | 121; 575 | 85; 836 | 1,358; 4,894 | 2,847; 5,535 |
| Half of the relays show it | 81; 198 | 118; 361 | 163; 617 | 255; 956 | 1,400; 4,933 | 2,891; 5,500 |
| Half of the replicas do | 86; 204 | 122; 370 | 171; 640 | 333; 1,051 | 1,412; 4,964 | 2,995; 5,589 |
| 90% do | 95; 260 | 132; 383 | 213; 662 | 595; 4,158 | 1,669; 5,040 | 5,941; 7,624 |
| **The last does** | **130; 470** | **180; 3,211** | **2,072; 3,436** | **5,563; over 10,000** | **5,811; 10,292** | **12,225; 17,307** |
| The last on the machines that waited under 3% | 95; 402 | 130; 417 | 224; 695 | 604; over 5,000 | 1,438; 5,010 | 5,755; 9,399 |
| Each replica's own p99: the best, the median, the worst | 199, 214, 367 | 362, 369, 3,211 | 618, 637, 3,408 | 957, 1,156, over 10,000 | 4,930, 4,965, 10,281 | 5,500, 5,625, 17,307 |
| Percent that its host kept the leader waiting | 5 | 26 | 34 | 5 | 14 | 4 |
| The median machine of replicas; the worst | 7; 50 | 8; 59 | 13; 64 | 8; 66 | 14; 65 | 10; 56 |
| Percent busy: the leader; a machine of replicas | 11; 12 | 16; 13 | 40; 28 | 65; 44 | 67; 38 | 68; 61 |
| Mbit/s that the median relay sent | 39 | 19 | 123 | 211 | 192 | 269 |
| A query's p99 on the median machine | 7 | 10 | 23 | 317 | 68 | 218 |

The limit is 42 to 47 ms. In the first run at 200 the probes stopped too early to see the last 3% of the changes everywhere.

**The tree does not hold 350 a second on these machines, and 200 only on a good day.**

- **The leader is the limit.** With 8 cores, of which a sixth go to its tunnel, it fell behind at 350, and at 200 when its host took 14%. It was never more than 70% busy, since its writers queue for
  the trunk, and each has a round trip of several ms for every statement. That round trip is also most of the 28 to 52 ms of statements at 15 a second, which take 3 on one machine.
- **From the confirmation to half of the replicas** took 45 to 54 ms at the median in four runs, of which 40 are the link's. It took 150 and 250 in the other two.
- **The last replica is on the machine that its host starves.** From 100 a second, those that were last most often had been kept waiting for 48 to 66% of the time. They fell seconds behind, and held back
  only their own clients.
- **Scripts did not show a gain here.** At 200 a second a replica took about 0.9 of a core, with its share of the queries and of the tunnel, where it took 0.8 without queries before.
  These machines cannot tell those apart.

### Faults, at 15 a second

| | |
|---|---|
| A region of 41 nodes loses power for 10 s | The others' worst lag to half of the replicas was 0.6 s, against 0.3 s in the quiet part. All 41 answered within 2.5 s of the last start, which is as soon as the probes could tell |
| The leader's disk is capped at 20 operations a second, for 25 s | **Lag rose to 16 s, and 40 transactions got error 1297.** In a second trial, of about 35 s, it rose to 35 s |

I had expected the slow disk to cost nothing, since [a commit waits only for a majority](confirming-at-the-majority.md). But that work slowed only the syncs, and this cap also slows reads. In each of eight dumps of
the leader, dozens of goroutines were reading packs, which for some reason the system no longer cached. Another voter took the lead within 10 s, and that did not help: the writers stayed connected to the slow one, and their
statements need its data. It is [an open bug](bugs/slow-reads-hold-a-primarys-clients.md).

## What I got wrong

- The first run had the generator read every row back from three far replicas. At 200 a second that measured 67 s of its own backlog. The later runs read back at a voter, and all times above are the probes'.
- I slowed the links after the followers had started and measured them as near. In a run without queries that began a minute later, half of the replicas showed a change 29 ms after half of the relays, and not 5, and the last had a median
  of 164 ms and a p99 of 1,002. That had gone by the next run. I restarted the followers before the second, third, fifth and sixth columns.
