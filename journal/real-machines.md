# On real machines

Everything else was measured with processes on one machine, where links are loopback and all nodes share a clock and a page cache.
These runs used virtual machines (AMD EPYC, Linux 7.3, ext4, 4 GiB of memory a core). Their traffic goes through tunnels that use the
machines' own cores, with 60,000-byte packets and a round trip of 1 to 2 ms at best. Speeds vary between machines and runs: in one
run the hosts took up to 60% of one machine's CPU time for seconds on end. Each figure is from one run; a cell with several has all its runs, in order.

Nodes were deployed as [deployment.md](../docs/guides/deployment.md) says: `init` from a topology file, a `relaychain` account, TLS and a password,
and the data in a directory of its own. There was no systemd, so a script stood in for the unit. The page lacked one step: a data
directory elsewhere must be made, and given to that account.

## Promises under faults

Three primaries (2 cores each), 4 relays in two tiers and 12 replicas (1 core each) had a machine each, in three sites 20 and 80 ms apart.
Four replicas had one upstream. `relaychain-check` offered 100 writes and 2,000 reads a second from a machine that was not struck,
beside 100 MB of map data for wiped nodes to copy. `max_staleness` was 3 s, `min_history` 4 s, and `gc_interval` 500 ms. A shorter
history was not tried, as the checker must see each entry before it is pruned.

Each machine struck its own node on a seeded schedule, while a second seeded schedule cut power, and spoilt links and disks. So faults
overlapped. A power loss drops what was not synced. A clock jumped by 5 s, an hour, 8 days or 400 days, either way. Only one voter at
a time lost its disk.

| Commit | `8b1cd71` | `28849c1` | `5dae3bb` | `be8a8de` |
|---|--:|--:|--:|--:|
| Length; `hold` | 8 min 10 s; 3 s | 6 min 10 s; 1 s | 12 min; 3 s | 12 min; 3 s |
| Kills, about half with three more during the start | 88 | 69 | 172 | 172 |
| Stops by SIGTERM; pauses | 35; 48 | 30; 24 | 105; 174 | 107; 174 |
| Power losses, of a machine or a group; of those, all three voters | 13; 7 | 8; 3 | 24; 12 | 24; 12 |
| Two-way; one-way partitions | 7; 13 | 6; 10 | 22; 19 | 22; 19 |
| Wiped; old disks | 50; 47 | 28; 32 | 96; 95 | 96; 92 |
| Full disks | 87 | 55 | 110 | 107 |
| Slow disks; links with loss and delay | 4; 7 | 5; 2 | 3; 5 | 3; 5 |
| Clock jumps | 71 | 65 | 204 | 204 |
| **Faults** | **470** | **337** | **1,029** | **1,025** |
| Writes; confirmed; with an unknown outcome | 47,608; 34,814; 67 | 34,314; 25,096; 113 | 64,097; 46,128; 159 | 69,168; 48,569; 171 |
| Reads; refused or unanswered | 616,020; 66,406 | 477,183; 50,999 | 1,421,259; 217,685 | 1,436,026; 231,242 |
| Imports of 2 to 9 MB, too big to travel with their entry | 0 | 28 | 29 | 29 |
| Resyncs | 151 | 73 | 215 | 198 |
| Checks | 3,488,037 | 2,682,574 | 5,931,080 | 5,988,418 |
| **Violations** | **0** | **0** | **1** | **0** |

After each run all 19 nodes served the last write with no operator, and `verify` found every disk whole. No process exited by itself.
In the second run, one import was refused without a majority, one on a full disk, and one was given up after 30 s. Its draw paused no voter.
Rehearsals at `2fb1e9d` (342 faults), `a5b3793` (562 faults, 4.1 million checks) and `f054001` (4 minutes) had no violation.

**The violation at `5dae3bb` was the product's.** `CREATE DATABASE` returned error 1297, which says that it is safe to try again, and landed all the same.
The retry was told that the database exists. The check for the name had failed for want of a majority, and that failure was kept for the end of the
statement. The statement went on, the majority came back in time for the write, and the old failure was reported over its success. It shows every time on
one machine if two voters are paused for 7 s, a little longer than a read waits. Since `f8da388` the failure stops the write.

The run at `be8a8de` repeats that one, with the same limits, load and length, the same seeds for the checker and for each machine, and power losses at the same times.
**It is not an exact repeat:** the schedule of partitions, spoilt links and slow disks had not been kept, so those 49 were drawn again. Nor need a
repeat hit so narrow a window. The better evidence for the fix is the 7 s pause, after which the database now does not exist.

Two things in the logs of the first run were followed up:

- **A false `duplicate_identity`**, 7 times in 551 starts of replicas, for 0.1 to 1.9 s. A dead process's join was still on its way, landed after its
  successor's, and took the name. It [was fixed](restarts-holds-and-twins.md#no-length-of-time-proves-that-a-process-is-alive), and did not come in the 2,405 starts of the last two runs.
- **"Cannot replay the Raft log yet: chunk is missing"** on a voter that was catching up from an old disk when that filled up. Such a voter
  may append committed entries before it has their chunks, and it recovered once it had room. In case a full disk alone
  could cause it, the later runs filled all three disks at once and killed the voters meanwhile. The warning did not come again.

## The Ferngate topology

Nodes had default settings but for a 1 GiB cache on the primaries. The 3 primaries and 6 relays had 8 cores each, and the 240
replicas shared 40 machines of 4 cores. The primaries were one site; 3 relays and 120 replicas a second, 80 ms away; the rest a third, 80 ms
beyond that. So the longest path has 80 ms of one-way delay, and the target is 105 ms. Every follower had two or three upstreams.
The generator (8 cores) had no added delay to any site, as with `--round-trip`.

The data was the default 2 GB with 40,000 branches: 2.7 GB on each node's disk, and nothing shared.
There were two series, on different machines, so a difference between them may be the machines' as much as the code's.

| | `33599ba` | `be8a8de` |
|---|--:|--:|
| Loading the data; making the branches | 49 s; 12 s | 43 s; 12 s |
| Changes a second, the primaries alone | 5,402 | 6,712 |
| First copy: the first relays serve | 24 s | 18 s |
| The far relays | 119 s | 85 s |
| The first relays' replicas | 167 s | 120 s |
| The last replica | 311 s | 250 s |
| A replica's private memory after the load | 150 MB | median 106 MB, at most 130 |

**The first copy.** All 246 followers started empty at once, and copied about 660 GB. In the first series a relay sent about 1 GB/s, with its tunnel on a full core.
A relay feeds nobody until it has all the data, and then shares its link evenly between 40 replicas and the next relay, so the tiers' times add up.

### Lag at `be8a8de`

To the last of 240 replicas, in ms. No run had a violation. With 160 or 200 changes, a p99 is the second or third worst.

| Run | Changes | p50 | p99 | Worst | p99 of one replica | Target |
|---|--:|--:|--:|--:|--:|---|
| 80 ms, 50,000 queries a second | 200 | 102, 102, 101 | 161, 138, 142 | 174, 245, 146 | 111, 117, 109 | p99 105: **missed** |
| 80 ms, the same load from four other machines | 160 | 93, 93, 93 | 112, 102, 108 | 356, 139, 112 | 97, 97, 96 | p99 105: **missed** in two |
| 80 ms, 200 changes a second, no queries | 2,400 | 93 | 125 | 154 | 98 | |
| No added delay, 50,000 queries from other machines | 160 | 16, 17, 17 | 24, 301, 22 | 33, 541, 23 | 22, 22, 21 | p99 25: **missed** in one |
| No added delay, 200 changes a second, no queries | 2,400 | 17, 16, 16 | 129, 50, 41 | 298, 125, 132 | 23, 23, 22 | p99 100: **missed** in one |
| 80 ms, 50,000 queries, a first-tier relay's machine destroyed | 600 | 98 | 138 | 326 | 107 | worst 1 s when silent: met |
| Then the same with the leader's machine destroyed | 600 | 103 | 2,681 | 2,785 | 2,656 | |

- Medians fell by 3 to 12 ms from the first series. The tails did not go: one replica's p99 is steady, and the p99 to the last is decided by the few that stall.
  The worst query of each run with queries took 0.14 to 1.2 s. No probe was on, so these stalls are not shown to be the host's, like those [below](#the-stalls-of-04-to-09-s).
- The main generator's own 50,000 queries still queue in its tunnel, and take confirmation from 7 to 23 ms. The other machines' queries are only load, as below.
  That row without added delay was not run from the main generator, and neither was the one with forced collection.
- Losing the relay failed no statement. With the leader lost, another led within about a second, each of the 64 writers failed one statement, and every change landed once.
  Queries were not slower this time (p99 31 ms).
- **The memory target of 100 MB is missed with the default settings.**

### Lag at `33599ba`

No run had a violation.

| Run | Changes | p50 | p90 | p99 | Worst | p99 of one replica |
|---|--:|--:|--:|--:|--:|--:|
| 80 ms, 50,000 queries a second | 250 | 105 | 116 | 158 | 403 | 113 |
| 80 ms, the same load from four other machines | 250 | 96 | 102 | 476 | 504 | 100 |
| 80 ms, 200 changes a second, no queries | 2,400 | 99 | 108 | 144 | 209 | 108 |
| No added delay, 50,000 queries from other machines | 250 | 25 | 32 | 45 | 77 | 30 |
| No added delay, 200 changes a second, no queries | 2,400 | 20 | 29 | 67 | 116 | 28 |
| No added delay, 10,000 queries, 21 replicas told to collect | 220 | 24 | 40 | 524 | 540 | 31 |
| 80 ms, 50,000 queries, a first-tier relay's machine destroyed | 600 | 105 | 118 | 132 | 220 | 116 |
| Then the same with the leader's machine destroyed | 600 | 115 | 264 | 2,757 | 2,865 | 2,744 |

**The p99 targets of 105 and 25 ms were missed here.** At 200 changes a second and no added delay the target of 100 ms was met, and so was
that for a lost relay.

- A change costs 9 ms until it is confirmed, where loopback has no tunnel to cross. One generator can send and check 50,000 queries a second
  (1.7 cores), but they queue in its tunnel: confirmation then takes 22 ms, and a query 9 ms rather than 1.7.
- The other machines' queries are only load. They do not know of the changes, so they took 1 to 2% of their answers for wrong, and were not counted.
  Every answer to the main generator was checked: 2.5 million in the first row.
- The worst cases are stalls of 0.4 to 0.9 s on a few replicas, which held up queries too. Their cause was not found then; see the next section. Collection was
  suspected, since they came near its turns and in the run that forced it. But a full pass on 12 replicas at once (3 to 7 s each) left their slowest query at 53 ms,
  against 55 ms on their neighbours; that run had no changes. A probe for stalls of the whole machine or its disk was on in one run with changes, which had none.
- With the leader lost, another led within about a second. The 64 writers take 2 s to give up on a silent machine, which is most of the 2.9 s. Each then failed one
  statement, and every change landed once. Queries were slower in that run too (p99 276 ms against 35), which was not looked into.
- A change took about 2 kB a hop at 5 a second, heartbeats included, and 550 bytes at 200.

**A wrong guess, and a fault in the benchmark.** The first runs over 80 ms had a tail of one more link delay:

| Before the fix | p50 | p90 | p99 |
|---|--:|--:|--:|
| No queries, BBR, 100 changes | 95 | 100 | 143 |
| 50,000 queries, BBR; two runs | 112, 104 | 137, 135 | 164, 176 |
| The same from five other machines | 98 | 119 | 160 |
| No queries, CUBIC | 100 | 138 | 244 |
| No queries, CUBIC without slow start after idle | 99 | 130 | 162 |
| 200 changes a second, the same | 153 | 166 | 177 |
| 50,000 queries, the same, with windows of over 500 packets | 103 | 132 | 165 |

It looked like a burst outgrowing TCP's window, but no setting moved it. The cause was the benchmark: a watcher read the latest confirmed change
and gave that time to all before it, although on a slow link the latest is still on its way. Since `462fcbe` it leaves out changes that cannot have
arrived, which took the median at 200 a second from 153 to 99 ms. Both series were taken after that, the first with CUBIC as it comes on the primaries and relays.
The benchmark also had no way to give up on a silent machine; `cdd8b7d` added one before the leader was destroyed.

## The stalls of 0.4 to 0.9 s

In the first series a few replicas stalled, queries too, near turns of collection. To tell a machine's stalls from a node's, each machine got a probe:
a real-time thread on every processor that slept 5 ms at a time, a UDP round trip to the generator every 20 ms, and the kernel stack of every
blocked thread of a node every 50 ms. The generator logged each answer that took over 60 ms. Most of this ran on 48 replicas, six to a machine, at `6606ed8`.

| Suspect | Trial | Worst lag | Worst query |
|---|---|--:|--:|
| Routine collection | forced twice on 24 replicas, under 5 changes and 10,000 queries a second | 46 ms | 40 ms |
| The full pass | forced on 24, then on every node, under 10 changes a second | 33 ms | 52 ms |
| A cold page cache | emptied 40 s before the run; both kinds of pass | 20 ms | 17 ms |
| Large writes, `fsync` and `unlink` | 2 GB written, synced and removed beside a node | the probe saw nothing | |
| The index paged out | on the disk as it comes | 24 ms | 8 ms |
| A slow disk, and cold packs | capped at 1,000 operations and 30 MiB a second; both kinds of pass | 179 ms | 185 ms |
| **The index paged out, on that disk** | | **900 ms** | 428 ms |
| **Freed memory** | 10 GB of page cache dropped during the run | 219 ms | **523 ms** |

**Collection was a wrong guess.** Two other things give such stalls.

*The host.* A guest hands freed memory back through its balloon device, in a round every 2 s or so, and during a round the machine's network stands still.
Its processors run on. No node is needed: a Python process that freed 1, 4 and 10 GB
held up the UDP probe for at most 48, 93 and 111 ms at a time, and where the balloon's interrupts were counted, in step with them. Under load the pauses came in bursts of up to 0.55 s,
for about 17 s. These guests also page out file data that has been idle for a minute, so they free memory unasked.

*The node.* The index is mapped, and applying a change looked up its chunks one after the other, so each page that was missing cost its own wait for the disk.
The blocked threads were in `filemap_fault` ten times as often as in `pread`. A fault also keeps its processor from Go's scheduler: `/healthz`, which reads no data, took up to 187 ms.

Now a batch of look-ups times its first loads, and if they went to the disk it asks for all the other pages at once (`2fb1e9d`). In `BenchmarkUnfound`, 128 cold look-ups take
1.2 to 1.3 ms instead of 8.7 to 10.6, and warm ones 17 µs instead of 15 to 16.5. On the machines, with the index paged out again every second, p99 lag seemed to fall from 22-30 to 16-18 ms,
but swapping the builds showed that most of that was the machines: 22-30 against 25-26 on one pair, and 19-26 against 16-18 on the other. Their disks answer in about 0.1 ms. The gain should
grow with a disk's latency, which could not be set here. **It does nothing for a disk that is at its limit of operations**, where only memory enough for the index helps.
`FADV_RANDOM` on packs was tried as well: a quarter fewer bytes read, the same number of operations, and not kept.

Which of the two struck in the first series cannot be told now. The host is the likelier: with no help from outside, no index that was in use was seen to leave memory.

## 1,000 replicas, five hops deep

With 50 MB of data and 4,000 branches, and no added delay. Each primary had 8 cores; 34 relays in tiers of 2, 4, 8 and 20 shared machines
of 8 cores, 8 of them at `462fcbe` and 6 at `be8a8de`; and 25 replicas, with `cpus = 1` and a 16 MiB cache, shared each of 40 machines of 4 cores.

| | `462fcbe` | `be8a8de` |
|---|--:|--:|
| From starting 1,034 empty followers until all served, at about 100 MB each | 28 s | **108 s**, 25 s |
| `status` at a primary, some 65 lines; `status --json` at a replica, some 515 kB | 0.08 s; 0.29 s | 0.08 s; 0.18 s |
| The leader's share of a core: the first 10 s of that start; idle; at 5 changes a second | 29%; 6%; 9% | 32%; 4%; 6% |
| The leader's private memory | 180 MB | **394 to 455 MB** |

| Lag to the last, in ms | Changes | p50 at `462fcbe` | p99 | p50 at `be8a8de` | p99 | Worst |
|---|--:|--:|--:|--:|--:|--:|
| 5 changes and 10,000 queries a second | 200 | 58 | 128 | 31, 31 | 58, 76 | 120, 174 |
| 200 changes a second for 6 s | 1,200 | 95 | 149 | 58, 59, 55 | 584, 146, 126 | 655, 186, 180 |
| 5 changes a second, with only 40 replicas watched | 150 | 35 | 55 | 18 | 44 | 45 |

There was no violation, and no problem in the status once all had copied. Each change's 1,000 proofs pass through the generator's one tunnel, which is part of the difference
between the first row and the last.

Two things at `be8a8de` are not explained:

- **The slow start.** Nine in ten followers served within 26 s, and all but five within 51 s. The last copied from one relay for 105 s with no error, while a few others logged
  timeouts. The machines had deleted up to 16 GB each 90 s before, which may have held up their networks; a second start, minutes later, took 25 s.
  Whatever the cause, the node stayed with that slow copy although it had a second upstream.
- **The leader's memory** was 412 MB before any follower started, just after it had loaded the data with a 1 GiB cache. So it is not the followers' doing, but the difference from 180 MB was not looked into.

For half an hour before the series at `be8a8de` no machines could be had, so its runs are shorter than planned and some rows have only one.

## A third series, on smaller relays

These machines were AMD EPYC too, with 8 cores for a primary and for the generator, but only 4 for a relay. The 240 replicas were six to a machine of 4 cores.
Neighbouring sites were 80 ms apart, and a machine could send 1 Gbit/s to another site. `1252a5d` is the last release.

### 520 MB to 240 replicas

Three alternating runs of `big-commit`, beside 10 changes, 5 small commits and 2,400 queries a second. One copy over one link takes 4.5 s.

| | `61993b1` | `1252a5d` |
|---|--:|--:|
| Until it is confirmed, in s | 33.0, 32.1, 39.8 | 82.5, 83.2, none |
| Until the last replica can read it | 33.3, 32.2, 40.0 | 103.8, 123.3, none |
| Until the last replica has all of it | 36.9, 32.2, 51.7 | 103.8, 123.3, none |
| The same, as a multiple of one copy | 8.1, 7.1, 11.4 | 22.9, 27.2, none |
| Small edits' lag to the last replica meanwhile: p50, in ms | 126, 124, 136 | 169, 145, none |
| p99 | 546, 175, 231 | 20,021, 38,535, none |
| Queries meanwhile: p99, in ms | 23, 24, 26 | 7, 8, none |
| The end of the transfer that had no edits or queries beside it, in s | 7.8, 4.5, 22.7 | 17.9, 38.2, none |

The third run of `1252a5d` had given no result when it was stopped after 210 s. The other five had no violation and no failed statement.

The link is not the limit here. Plain TCP carried about 200 MB/s out of one of these machines, and 300 to 500 MB/s into one. Each replica machine must take in
six copies, pass them on, and write them twice, once as the shipment's file and once as the pack. So the machines allow about 10 to 16 s, and **the runs are still
two to five times that**. One run with no [bulk window](keeping-the-queue-short.md) took 26.9 s, but its small edits had a p99 of 1.4 s.

### 50 MB to 40 replicas of one relay

Each replica had a machine of its own, and every machine was capped at 400 Mbit/s. The runs alternated, and none had a violation.

| | `8798357` | `1252a5d` |
|---|--:|--:|
| Until the last replica has all of it, in s | 1.87, 1.67, 1.75 | 93.6, 80.2, 80.9 |
| As a multiple of one copy | 1.72, 1.53, 1.61 | 84, 73, 74 |
| Small edits' lag meanwhile: p99, in ms | 42, 50, 40, of only 4 to 7 edits | 85,000, 77,922, 76,612 |
| Reads refused as stale | 0, 0, 0 | 2,942, 3,131, 3,020 |

### Losing the leader

These are single runs at `efbb8c5`, with 50,000 queries a second and the 80 ms sites. When the leader's machine was cut off, the worst lag was 755 ms with the clients on a
surviving voter. It was 2.8 s with them on the lost one, as the generator takes 2 s to give up. With no fault, p99 lag was 167 ms, with the queries sent by the generator itself.

### 1,000 replicas again

At `f605e54`, with 50 MB of data, 4,000 branches and no added delay. Thirty relays in tiers of 2, 3, 5 and 20 shared the six relay machines, and each replica machine had 25 replicas.
The three runs were on one cluster, for 40 s each at 5 changes and 10,000 queries a second. None had a violation or a failed statement.

| In ms, over 200 changes | p50 | p99 | Worst |
|---|--:|--:|--:|
| Lag to the last replica | 87, 78, 79 | **209, 151, 188** | 221, 208, 210 |
| Confirmation alone | 38, 31, 32 | 83, 76, 85 | 92, 77, 87 |

That is well above the p99 of 58 and 76 ms at `be8a8de`. The machines differ, and the old build was not run on these, so the cause is not known. Those of the leader, two relays and
a replica that were sampled were at least two thirds idle. The status of the whole cluster was also fetched every 4 s.

All 1,030 followers were started empty at once, one time. Half served after 7.8 s and all after 14.4 s, by reading through. But **the last had all its data only after about 175 s**,
against 25 to 108 s before. A relay that was still copying fetched for its 50 replicas into its cache, and its own copy hardly moved: one had 10 MB in its store for two minutes,
and two received 141 and 156 MB for 100 MB of data. Some followers also borrowed an upstream for a few seconds, with no fault. For the first 50 s the benchmark was polling every replica.

`88c45ee`, which makes every tier copy in the same order, did not shorten this. In one start at `0c24a8a`, without that polling, all served after 10.3 s and the last had all its data after about 170 s.

### Promises at the Ferngate size

`relaychain-check` ran once, for 15 minutes, at `0c24a8a`: 3 primaries, 6 relays and 240 replicas in the three sites, with 40,000 branches, 8 tellers and `--largest-mib 40`.
Two replicas in seven kept nothing or only some refs. `max_staleness` was 10 s, `hold` 30 s, `min_history` 60 s and `gc_interval` 30 s. Two seeded schedules, fixed before the run,
overlapped: one for each machine's processes, and one for power, links and disks. Power losses dropped unsynced writes on the primaries, the relays and half of the replicas.

| | |
|---|--:|
| Kills; further kills during a start | 560; 626 |
| Stops by SIGTERM; pauses | 132; 441 |
| Wiped voters; relays; replicas | 3; 19; 218 |
| Power losses; of those, all voters; a whole site | 11; 2; 2 |
| Two-way; one-way partitions | 9; 10 |
| Links with loss and delay; rate caps; slow disks | 7; 6; 7 |
| **Faults**, without the further kills | **1,423** |
| Writes; confirmed; refused; with an unknown outcome | 107,396; 84,817; 8,224; 40 |
| Reads; refused or unanswered | 2,362,177; 174,742 |
| Loads of about 4; 12; 32 MiB | 106; 24; 12 |
| Checks | 11,204,714 |
| **Violations** | **0** |

The first 40,000 writes made the branches. All 249 nodes served the last write with no operator, and none was found to have exited by itself. Refused reads were not judged,
and there were no clock jumps, full disks or flipped bytes. A rehearsal at `f605e54`, with about 35 s of faults, had no violation either.

The benchmark offered 50,000 queries a second beside the checker. In 13 samples, the 189 to 214 replicas that could be measured took 36,000 to 56,000 a second between them.
**Those queries were only load.** The benchmark's last step reads the log from the start of its run, which had been pruned. It kept retrying, and gave no figures when it was interrupted.

Three things in the logs were not followed up. A voter said "cannot replay the Raft log yet: chunk is missing" once, at a start after a kill, and recovered. Followers warned of a cycle
57 times, although the listed upstreams have none. Two replicas were still stopping 12 s or more after SIGTERM, and were killed; [slow-stops](slow-stops.md) has the likely cause.

## A fourth series: lossy links and shared copies

There were 51 machines (AMD EPYC, Linux 6.18, BBR, 60,000-byte packets, 2 ms apart at best). The three primaries and the generator had 8 cores each, the six relays 4,
and the replicas shared 40 machines of 4 cores. The primaries were one site, and three relays with half of the replicas each of two more, near and far. The near relays listed two
primaries, the far relays two near ones, and each replica two relays of its own site. The generator had a site of its own, with no delay or loss to any node, so one clock timed everything.
It was the benchmark of `5677a85`, the last release, for both builds. Every run had a new cluster, with TLS and a password, and the builds alternated, `444b0b7` first.

### Lag at 1% loss

The round trips were 80 ms from the primaries to the near site, 160 ms from there to the far one, and 240 ms directly, so no path to a far replica is shorter than 120 ms.
Each link between sites lost 1% of its packets, each way; links inside a site lost none. The 240 replicas had default settings, 5 MB of data and 1,000 branches.
A run was 1,000 one-row commits at 20 a second, beside 2,400 queries a second. None had a violation or a failed statement.

| In ms | `444b0b7` | `5677a85` |
|---|--:|--:|
| Lag to the last replica: p50 | 134, 136, 137 | 138, 137, 139 |
| p90 | 138, 141, 142 | 242, 229, 246 |
| **p99** | **143.6, 148.7, 152.7** | 354, 311, 344 |
| Worst | 154, 212, 208 | 417, 482, 501 |
| Confirmation alone: p50 | 7.5, 9.2, 9.1 | 9.7, 9.2, 10.9 |
| Bytes for a change on one hop | 1,439, 1,440, 1,441 | 837, 855, 837 |

The target is 1.25 times the path, or 150 ms. **It was met in two runs and missed in the third.** Loss has all but left the p99, which is now 10 to 16 ms above the median,
at the price of 1.7 times the bytes. The rate was chosen to fit 1,000 samples in a short run. It favours both builds, as a later packet shows up a lost one sooner.

### 520 MB to 240 replicas

The sites, the caps of 1 Gbit/s and the load were those of the third series, with no loss. The commit was 546 MB on the wire, and no run had a violation.

| | `444b0b7` | `5677a85` |
|---|--:|--:|
| Until it is confirmed, in s | 38.2, 37.5, 38.1 | none, 38.4 |
| Until the last replica can read it | 41.5, 41.6, 39.3 | none, 38.7 |
| **Until the last replica has all of it** | **44.6, 52.7, 44.5** | about 95, 53.9 |
| Small edits' lag to the last replica meanwhile: p50, in ms | 239, 357, 334 | none, 137 |
| **p99** | **892, 1,300, 1,168** | none, 233 |
| The same before the commit: p99 | 105, 109, 118 | none, 124 |
| Queries meanwhile: p99, in ms | 24, 31, 29 | none, 27 |
| Small writes that failed with "bad connection" | 2, 3, 0 | none, 4 |
| Written by one replica in a whole run, in GB (one machine, one run) | 0.70 to 0.71 | 1.37 to 1.45 |

The first run of `5677a85` was stopped by a time limit of 150 s before it printed its report, so "none" is no figure, and its 95 s are estimated from the generator's log.

- **The target of 20 s is missed**, and confirmation is no faster than it was. A replica does now write the commit only once.
- **The relays are the limit.** In the second run, the three that were looked at sent 350 to 540 MB/s for half a minute, with their machines 70 to 80% busy. That is 22 to 31 copies each,
  where a chain of siblings would need one or two. Replica machines sent 20 to 130 MB/s. So siblings share little when the relay's link is fast, and its processors are what runs out.
- **Small edits suffer four to five times as much as in the last release**, by its one complete run. The likely cause is that they now wait behind bulk data in those relays' tunnels,
  which the [bulk window](keeping-the-queue-short.md) used to keep short. That was not shown.
- The failed writes came with both builds, all at the first primary. In the one run whose logs were read, it led throughout and logged no warning. The generator drops
  a connection whose peer acknowledges nothing for 2 s, which may be the cause; that was not shown either.

### 1,000 empty replicas under 30 empty relays

The layout and data were those of the third series, with no added delay. Times are from the first follower's join, by the status of the cluster, which was polled without a break.

| | `444b0b7` | `5677a85` |
|---|--:|--:|
| Until all serve, in s | 7.1, 5.6, 4.5 | 9.6, 8.4 |
| Until half are whole | 22.3, 19.5, 19.0 | 126, 106 |
| **Until all are whole** | **34.7, 29.8, 25.9** | 170, 143 |
| The most that one node received, in MB | 61, 59, 60 | 1,011, 289 |
| The most followers of one node, where 50 is even | 88, 65, 61 | 53, 58 |
| Afterwards, with no writes: the leader's share of a core, in % | 27, 16, 17 | 25, 17 |
| The other voters' | 13 and 15, 20 and 9, 21 and 13 | 15 and 11, 18 and 12 |
| A voter's open sockets | 34 to 43, 35 to 44, 28 to 41 | 26 to 52, 21 to 34 |

The voters were sampled for 5 s, starting a few seconds after the last follower was whole. They sent 210 to 260 MB between them in a run of `444b0b7`, the relays' machines
25 to 29 GB, and the replicas' machines 30 to 33 GB. So siblings carried over half, and both kinds of machine were 70 to 90% busy.

**What the machines allow** is set by the 1.5 GB that must go into and out of each replica machine, for its 25 copies. All 40 sent that much at once in a ring of plain TCP connections, twice.
Both times the fastest took 6 s, the median of those that finished was 15 s, and three or four had not finished after 35 s. Mostly the same machines were slow.
By that median the runs took 1.7 to 2.3 times what is possible, and **met the target of three times**. By the 7 s that were estimated beforehand, which only the fastest quarter of the machines reached,
they took 3.7 to 5 times, and **missed it**. The same ring suggests that these machines could not have passed on six copies of 546 MB each within 20 s.

### Promises under the full query load

`relaychain-check` ran once against `1d120bf`, for 16 minutes, with the stricter judge of `6319cbd`. There were 3 primaries, 6 relays and 240 replicas on 49 of these machines, with 40,000 branches.
Every two sites were 80 ms apart, with up to 5 ms of jitter, 0.1% loss and 1 Gbit/s for a machine. The checker sat in the primaries' site, so its queries crossed those links too.
It offered 80 writes, 2,000 recorded reads and 55,000 lookups a second, with 8 tellers, commits of up to 40 MiB, releases, and changing users. Two replicas in seven kept nothing or only some refs.
`max_staleness` was 10 s, `hold` 30 s, `min_history` 60 s and `gc_interval` 30 s.

Two schedules, fixed before the run, overlapped. For 15 minutes each node was struck on its own schedule, seeded with 7 and its name: a primary every 70 s on average, a relay every 45 s, and a replica every 200 s.
A strike was a kill, a kill with three more during the start, a SIGTERM, a pause or a wipe, and lasted up to 12 s. Only one voter could be wiped. The second schedule ran twice, back to back:

| At, in s | Fault | For, in s |
|--:|---|--:|
| 20 | A near relay is cut off | 15 |
| 70 | The far site is cut off | 25 |
| 130 | All that the first voter sends is lost | 12 |
| 170 | A near relay loses power, and its unsynced writes | 3 |
| 210 | All three far relays are cut off | 20 |
| 260 | All voters lose power | 3 |
| 320 | The near site loses power | 3 |
| 380 | The second voter is cut off | 15 |

| | |
|---|--:|
| Kills; kills with more during the start | 228; 225 |
| Stops by SIGTERM; pauses | 219; 225 |
| Wiped voters; relays; replicas | 1; 25; 189 |
| Partitions; power losses | 10; 6 |
| **Faults** | **1,128** |
| Writes; confirmed; refused; with an unknown outcome | 119,967; 95,745; 7,374; 48 |
| Reads and lookups answered; a second | 48,244,211; 50,250 |
| Reads refused or unanswered | 367,639 |
| Loads of about 4; 12; 32 MiB | 202; 50; 27 |
| **Violations of the 25 promises other than availability** | **0** |
| **Violations of availability, as first judged**, in 42,053,736 checks | **1,691** |
| **The same record, with the faults' times on the checker's clock**, in 42,048,405 | **0** |

**The 1,691 came from the clocks of the rig.** Each machine noted its strikes by its own clock, and the judge excuses nothing before a strike begins. Every one of those reads was a connection that broke,
or a node that said it was stopping, less than 0.1 s before the noted time of a kill, stop or wipe of that very node. Measured six minutes after the churn, those machines' clocks were 16 to 137 ms ahead of the checker's,
always by more than the gap. Each machine's times were then moved by its own offset, at both ends, and the same record was judged again with the same limits. The run was not repeated.
The clocks seem to have drifted during the run, so early faults were probably moved some tens of milliseconds too far. A later rig should measure offsets throughout.

All 249 nodes served the last write with no operator, and `verify` found all 249 disks whole. None exited by itself or took 12 s to stop, and no log mentions a cycle or a Raft log that could not be replayed.
The checker's last audit reads 16 nodes at a time, and over 80 ms it had done only about a third of them after 3 minutes 45 s. The delay and loss to the primaries' site were then lifted, and it finished in 20 s.
There were no clock jumps, and no full, slow or damaged disks.

## A fifth series: siblings in a tree

The layout was that of the fourth series, with four more machines that sent 48,000 of the 50,000 queries a second. All their answers were checked too. Every two of the three sites were 80 ms apart, with 1% loss
each way and 1 Gbit/s for a machine. The far relays listed near ones, so they need a short cut to be one link from the voters. Nodes ran as root, with BBR, on Linux 7.3.

Routes between sites had an MTU of 1,500, and those inside a site 60,000. So both releases sent small packets across sites, which the tunnels pay for one by one. That costs the TCP of `9cc68fa` far more than
in the fourth series, and both releases gain from the large packets inside a site.

**These machines were slow.** Plain TCP, for 4 s:

| MB/s | One connection | Four |
|---|--:|--:|
| In a ring of ten machines of one site | 36 to 213 | 62 to 330 |
| From a primary to another site, BBR | 15 | 44 |
| The same, CUBIC | 1 | 2 |

So 520 MB needs 12 s for one link between sites, where the cap alone would allow 4.2. A round trip inside a site took 2 to 4 ms, and confirming one row 10 to 16 ms.

The builds alternated, `b3bb404` first, each run on a new cluster. The commands were `bench --cluster F --data 5MB --branches 1000` with
`--scenario branch-lag --commits 10/s`, `--scenario inserts --rows 204 --commits 4/s`, `--scenario inserts --rows 2040 --commits 2/s`, each for 20 s, and `--scenario big-commit --import 477MB --changes 10/s --commits 5/s --queries 2400`.
With 200, 80 and 40 samples, a p99 is the worst or second worst. No answer was wrong. The first big commit of `b3bb404` was stopped during its last audit, by the rig's timetable.

| From submitting to readable on the last of 240, in ms | `b3bb404` | `9cc68fa` | Target |
|---|--:|--:|--:|
| One row: p50 | 76, 64, 68 | 64, 104, 109 | |
| **p99** | **203, 78, 216** | 88, 116, 147 | 65 |
| 100 kB: p50 | 165, 115, 193 | 389, 386, 400 | |
| **p99** | **379, 151, 275** | 670, 654, 606 | 100 |
| 1 MB: p50 | 300, 290, 293 | 673, 653, 743 | |
| **p99** | **578, 688, 757** | 2,818; 3,504; 1,164 | 200 |
| Queries beside one row: p99 | 19, 8, 59 | 14, 9, 9 | |

| 520 MB | `b3bb404` | `9cc68fa` | Target |
|---|--:|--:|--:|
| From `COMMIT` until the last replica is whole, in s | **28.3, 29.0, 27.2** | 51.2, 57.5, 56.2 | 16 |
| p99 of small edits to other branches meanwhile, in ms | **270, 198, 177** | 687, 682, 1,087 | quiet + 50 |
| The same outside the commit | 110, 71, 83 | 79, 123, 143 | |
| Sent by each far relay, in GB | 0.58 to 0.90 | 2.4 to 14.5 | |
| By each near relay, which also feeds a far one | 1.0 to 2.0 | 6.8 to 13.3 | |
| Failed statements | 0, 0, 0 | 2, 0, 1 | |
| A replica's private memory afterwards, in MB | 236 to 267 | 262 to 299 | |

**Every target is missed.** A relay now sends one or two copies, and the medians of 100 kB, 1 MB and 520 MB are at most about half of what they were.

- **One row has a worse tail in two runs of three, and that is not explained.** Queries were slow in the same two runs, which points at the hosts, but no probe was on. `9cc68fa` had short cuts only in its first run.
- **The rig alone exceeds the targets for one row and 100 kB.** With no queries and only one near replica watched, p50/p99 were 60/70 ms for one row, 89/99 for 100 kB and 154/178 for 1 MB.
  Of those medians the link is 40, confirmation 14, 18 and 38, and the statements before `COMMIT` 0, 16 and 33. Watching 240 adds two rounds of 240 queries through one machine's tunnel.
- **1 MB takes another 140 ms to reach the last of 240.** A far replica with no short cut took 54 ms longer than a near one, and 1 MB is at the limit of what a short cut takes. No machine was over a third busy on average.
  The bulk link's cautious start was a wrong guess: with a first rate of 125 MB/s and a first credit of 2 MiB, the medians at `0747fc8` were 298 and 317 ms against 321 and 280. The rest of that gap is not accounted for.
- **520 MB is bound by the machines.** A commit that long is confirmed only once the followers have it. In the one run that was watched, the primary had sent its last byte within about 16 s. Meanwhile the two replica machines that were sampled
  were 80 and 95% busy, with six replicas each. Of a replica's time, system calls took 41%, most of it for writing the spool and for the sockets, unpacking 13% and checking signatures 11%.
  A relay spent a fifth of its time on Zstandard. Earlier builds of the tree took 22.9, 23.9 and 28.9 s.

One run of 10 s for each size, at `5141ddc`, showed no cliff. The medians from submitting were 72 ms for one row, 117 for 20 kB, 125 for 100 kB, 164 for 300 kB, 258 for 1 MB and 628 for 4 MB.
All but the first include three more statements and a second read.

### 240 replicas on one machine

These are three alternating runs on an otherwise idle machine of 32 cores, of `--scenario mixed --data 200MB --branches 4000 --changes 20/s --duration 30s`. Replicas on their relay's host do not share. There is no regression.

| | `285cd65` | `9cc68fa` |
|---|--:|--:|
| Lag to the last replica: p50, in ms | 11.7, 12.6, 12.0 | 15.2, 12.2, 12.7 |
| p99 | 30, 58, 53 | 105, 57, 59 |
| A query: p99 | 6.0, 8.1, 6.6 | 20.1, 6.8, 7.5 |
| The most private memory of a replica, in MB | 40, 42, 41 | 45, 45, 45 |
