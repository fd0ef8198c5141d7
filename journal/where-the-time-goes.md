# Where the time goes, at full size

**The question.** On one machine the main benchmark has 12 replicas, since 240 would only measure the wait for its cores. With 240 replicas that have cores of their own, what
takes the time of a real edit: the origin, the link, the spread inside a region, or a few slow machines? And what gives out first as the rate rises? That decides what to speed up.

## The table, at `e9cc2ec0`

Three voters, six relays and 240 replicas are in seven regions, 80 ms apart, with 100 Mbit/s and 1% loss. The map has 3 million points, 740 MB on each replica, beside 40,000 branches.
The brief's 2 TB were not run. Each column is one run, in ms from when a changeset was due. *Typical* is the mean of the tenth around the median, by the time of the last replica.

| | 15 a second: typical | The slowest 1% | 100 a second: typical | 200 a second: typical |
|---|--:|--:|--:|--:|
| Rows | 37 | 2,579 | 100 | 82 |
| **The limit** | 42 | 47 | 42 | 42 |
| It has a connection, and is on its branch | 4 | 6 | 7 | 1,211 |
| The statements have run | 11 | 34 | 20 | 1,241 |
| It is confirmed | 19 | 58 | 36 | 1,642 |
| Half of the relays show it; the last | 61; 62 | 109; 113 | 80; 83 | 1,688; 1,702 |
| Half of the replicas show it | 64 | 134 | 85 | 1,753 |
| 90% do | 66 | 148 | 97 | 2,552 |
| **The last does** | **74** | **254** | **1,235** | **3,746** |
| The long tail, from 90% to the last | 8 | 106 | 1,138 | 1,194 |
| Over the limit | 1.8 | 5.4 | 29 | 89 |
| p99 to the last | | 220 | 2,248 | 8,136 |

The limit is the shortest path's 40 ms, one link's time for the changeset's bytes, and 2 ms. These machines add about 3 ms that it does not count: a round trip between voters, and a hop inside the region.

What the machines did meanwhile, in percent of their cores. Each cell is the median machine of its role, at 15, 100 and 200 a second.

| | Computing | In the kernel, mostly sending | Waiting for the disk | Kept waiting by its host | Idle | Sent, Mbit/s |
|---|---|---|---|---|---|---|
| The leader, with the generator (8 cores) | 5, 27, 41 | 6, 17, 22 | 1, 2, 2 | 2, 12, 13 | 86, 43, 23 | 7, 36, 42 |
| Another voter (8) | 2, 7, 10 | 3, 7, 8 | 0, 1, 2 | 1, 1, 1 | 94, 84, 80 | 6, 28, 34 |
| A relay (4) | 4, 21, 26 | 7, 23, 26 | 0, 1, 1 | 2, 5, 7 | 87, 49, 40 | 20, 208, 311 |
| Four replicas (4) | 9, 49, 64 | 6, 19, 20 | 1, 2, 1 | 0, 1, 2 | 84, 28, 14 | 2, 3, 1 |

**Up to the 90%.**

- A typical change mostly waits: 40 of its 66 ms are the link's delay. Of the 19 ms until it is confirmed, the generator's `USE` and the commit each wait for a round trip between voters.
- A big one is computed, in stages that do not overlap. Of 148 ms, 52 are statements and the commit, 40 the link's delay, 11 its bytes and the relay, and 39 the spread in the region and the replicas' work.
- From 100 a second the machines are busy. A replica's share of its machine is then about 7 ms for a changeset. In a profile of one, 63% went to making the patch's chunks, of which 27 points were reading their bases, and 16% to the flush. Disks and links had room.
- At 200 a second the writers queue at the leader, behind [merges](one-merge-at-a-time.md), while a quarter of its cores idle.

**Why the last were last: slower machines.** At 15 a second two machines of 60 were last for 62% of the changes, and at 100 for 99%. Their hosts kept them waiting for 21 to 23% of the time, where the median
machine waited for under 1%. Over the 52 machines that waited for under 2%, the last had a median of 68 ms and a p99 of 182. At 100 a second those two fell a second behind for good, since a replica had no
core to spare. They held back nobody else: over the 40 calm machines the median was 130 ms. Each replica must apply every change itself, so that work cannot be spread or moved. It can only be made less.

**With the readers, and rows read back.** In three more runs the generator had a machine of its own, and read five rows of each changeset on all 240 replicas. Two had 50,000 queries a second.

| Typical; the slowest 1% | Confirmed | Half have given the rows | 90% | The last | p99 |
|---|---|---|---|---|--:|
| 50,000 queries a second | 64; 198 | 119; 315 | 126; 355 | 198; 881 | 751 |
| The same again | 83; 372 | 141; 461 | 153; 506 | 226; 984 | 857 |
| 2,000 | 57; 261 | 114; 350 | 124; 386 | 155; 530 | 446 |

These say more of the machines than of the program. The generator's tunnel carried 5,600 queries a second, and its host kept it waiting for a fifth of the time, so each statement's round trip took about 8 ms.
The last replicas' hosts kept them waiting for half of the time. Reading the rows came 11 to 16 ms after showing the change, with that round trip. No answer was wrong.

**What it decides.** First the origin, which is the largest part of a big edit and all of the cliff. Then less work for each follower, which is what lets a slow machine keep up.

## Method

The machines are virtual (AMD EPYC, some without AVX-512). Their packets of 1,500 bytes cross tunnels that use their own cores, and their speeds differ by up to two times. Three relays list the voters, and three
list two of those. A replica lists its own relay and the next. Settings are the defaults, with TLS.

For the first table the generator ran on the leader's machine, and checked the rows on one replica of each region. A small program beside each follower noted when a read that waited for the next position returned,
and read `/proc` once a second. It kept the generator's time by the quickest of a hundred echoes. The runs lasted 60, 12 and 10 s, with 60 queries a second in the first and none in the others.
Where there were 50,000, a machine in each region sent 8,000 by key and range, and the generator 2,000 for points and boxes. All were checked.

```sh
relaychain-check bench --cluster cluster.json --ca ca.pem --system relaychain --scenario changesets --features 3000000 --data 1MB --branches 40000 \
  --changes 0/s --commits 15/s --duration 60s --queries 2000 --readers 1 --trace trace.jsonl
```

**Wrong guesses.** I expected one generator to do for all 240 replicas. At 100 changesets a second it saturated its own tunnel, and measured 11 s. Moved to the leader's machine, it failed three times, because it
gives up on a connection that is silent for 2 s, which a lossy link soon causes. The runs of the first table used a build that waits for 30 s.

## After the changes to merges, the origin and the flush

### On one machine

These are `9bfd3c15`'s three runs of [the main benchmark](../docs/performance.md#real-edits), with twelve replicas. The machine waited for its cores for at most 2 s of each minute, over all 32.

| ms in each stage | Typical, about 20 rows | The slowest 1%, about 4,300 rows |
|---|---|---|
| The generator is late, and moves to the branch | 1.6, 1.6, 1.6 | 1.8, 1.9, 1.2 |
| Statements | 3.1, 2.8, 2.7 | 31, 25, 28 |
| `COMMIT` | 4.3, 4.4, 4.0 | 15, 13, 13 |
| Until half of the replicas have given the rows; 40 are the link's | 44, 44, 44 | 59, 59, 58 |
| Until 90% have | 1.1, 1.3, 1.1 | 3.3, 5.1, 3.5 |
| Until the last has | 0.5, 0.4, 0.5 | 2.2, 4.0, 4.9 |

The p99 was 88, 91 and 86 ms, against a limit of 47: within twice the limit, but **short of the target of 65.** What stands in the way is no tail. A big edit spends 28 ms in its statements, 14 in its commit and 19 on its
bytes and at the replica, one after the other.

Offered 600 changesets a second for 5 s on loopback, three voters, a relay and a replica did 485, 523 and 517, with a p99 of 1,136, 192 and 584 ms. `e9cc2ec0` did 220, 260 and 206 in alternating runs, with 4.4 to 6.1 s.
The origin took 16 to 21 ms of CPU for each, against 28 to 33.

**350 a second for a minute,** on 3 million points, has no quiet run. In one it kept up, with a median of 171 ms and a p99 of 1,236, while the host kept the machine waiting for 248 s over its 32 cores. In two more that was about
1,000 s, and they did not end within 140 s, the import included. The target of 100 ms is not shown.

### At full size

**The question** was whether those gains reach 240 replicas, and whether [near couriers](near-couriers.md) cost a region of 40 anything. The setup was that of the first table, on other machines. `e9cc2ec0` ran first, and then
`4cbf9f6a` on the same data, once each, for 40, 10 and 8 s. **These hosts were much busier,** and the worst machines changed from run to run, so the last two rows say little of the programs.

| Median; p99, in ms from when it was due | 15 a second: before | After | 100: before | After | 200: before | After |
|---|---|---|---|---|---|---|
| It is confirmed | 16; 66 | 16; 64 | 45; 508 | **19; 96** | 141; 1,167 | **24; 94** |
| Half of the relays show it | 58; 112 | 58; 110 | 89; 552 | 61; 149 | 184; 1,211 | 70; 142 |
| Half of the replicas do | 61; 125 | 62; 117 | 95; 560 | 70; 168 | 317; 1,381 | 341; 859 |
| 90% do | 68; 198 | 82; 295 | 114; 568 | 105; 287 | 1,329; 2,549 | 1,385; 2,672 |
| The last does | 87; 319 | **125; 650** | 1,530; 2,991 | 245; 1,802 | 4,440; 6,011 | 3,388; 7,368 |
| Percent that its host kept the worst relay waiting; the machine that was most often last | 28; 22 | 59; 47 | 34; 56 | 54; 46 | 51; 51 | 51; 36 |
| Percent of its cores that the leader computed; a machine of replicas | 4; 6 | 4; 5 | 21; 35 | 19; 30 | 43; 60 | 31; 56 |

- **The origin's cliff is gone at these rates.** Relays also sent less: 110 Mbit/s in place of 160 at 100 a second.
- **At 15 a second the last replica was later than before.** One relay's host kept it waiting for 59% of the time, and its region was nearly always last. In the other five regions the last replica's median was
  72 to 80 ms, against 70 to 74, and its p99 147 to 486 against 200 to 309. So near couriers may cost a few ms at the median. One run cannot tell that from the machines.
- **Followers are now the limit.** At 200 a second a replica needs the whole of its one core, with both programs. The next step is to store a patch's script, and make leaves only when they are read.
- A starved relay is not left, and delays its whole region.

## After foregone rows, scripts and the rules for slow nodes

These are `2c7fc984`'s three runs of the main benchmark, on one quiet machine.

| ms in each stage | Typical, about 20 rows | The slowest 1%, about 4,100 rows |
|---|---|---|
| The generator is late, and moves to the branch | 1.5, 1.5, 1.6 | 1.7, 1.3, 1.6 |
| Statements | 3.0, 2.6, 3.0 | 21, 20, 25 |
| `COMMIT` | 4.1, 3.8, 4.6 | 12, 13, 15 |
| Until half of the replicas have given the rows; 40 are the link's | 43, 43, 44 | 59, 58, 60 |

The statements of a big edit are 6 ms shorter, and **the p99 has not moved:** 89, 86 and 94 ms. Of 643 samples it is the seventh worst, so it may follow a merge or a lost packet as much as the biggest edits.

Three voters, a relay and a replica were offered 800 changesets a second for 4 s, on loopback. The runs alternated, and the host was busy.

| | `da4e7e51` | `2c7fc984` |
|---|---|---|
| Done a second | 415, 548, 612 | **325**, 655, 654 |
| p99, ms | 3,564; 1,842; 1,235 | 4,895; 544; 779 |
| CPU for each, ms: the origin | 21.7, 18.4, 16.7 | 22.3, 14.9, 15.8 |
| A relay | 6.5, 5.5, 5.3 | 5.1, 3.5, 3.8 |
| Seconds that the host kept the 32 cores waiting, in two minutes | 516, 167, 1 | 179, 104, 301 |

The first run of the new program was the worst of all, and was not traced. At 350 a second for a minute only the one quiet run ended within the 105 s that I had allowed with the import. It was `da4e7e51`'s, with a median of 25 ms and a p99 of 188.

[The run at full size](the-brief-at-its-size.md#on-separate-machines) came later, and so did [the release's figures](figures-of-the-seventh-release.md).
