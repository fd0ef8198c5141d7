# Real machines, with packets of 1,500 bytes

The [earlier runs on real machines](../../real-machines.md) had packets of 60,000 bytes, six replicas to a machine, and no datagrams.

## The questions

One machine of 32 cores has left these open.

1. [240 replicas behind capped links collapsed](../../the-wires-share-of-the-tail.md#the-other-rows) at commits of 700 kB, with one process carrying all packets.
   Was that the product or the forwarder? How long do one row, 100 kB, 1 MB, real edits and 520 MB take to replicas that have their own cores and uplinks?
   Is the tail at 200 changes a second the design's or the shared cores'? One region of 40 replicas is the smallest cluster that shows a relay's fan-out, and
   also times 40 empty replicas. The last of 240 needs all six regions.
2. Do the promises hold among 240 replicas when machines really lose power, with datagrams on, UDP blocked now and then, and writes at followers? That needs
   a machine for each voter and relay, but replicas may share.
3. [1,000 replicas, five hops deep](../../a-thousand-replicas.md#what-only-separate-machines-can-answer): the tail, the work of a relay and of the leader, and an election.

## The machines, and what they cost

They are virtual (AMD EPYC, Linux 7.3, BBR), and their packets cross tunnels that use their own cores. Machines of one region are 1.4 to 3 ms apart. Each was capped at
1 Gbit/s each way, but few reach that:

| Plain TCP | Mbit/s |
|---|---|
| One connection between two idle machines; twenty from one machine, with no cap | 568; 1,585 |
| A ring of 40, each sending on four connections while it receives: the slowest, the median, with 2 cores each | 390, about 560 |
| The same with 4 cores each | 291, about 545 |
| Six such rings, with 3 cores each | 283, 547 |

The hosts kept a replica's machine waiting for a tenth of a core on average, and some for over a whole one. An echo over UDP took over 20 ms about one time in 500.
So one of 240 machines is stalled much of the time, and **the last of 240 says as much of the machines as of the program.** The tables also give the lag of each replica.

Every two regions are 80 ms apart and lose 1% of their packets each way. The voters are one region, and each relay with its 40 replicas another. Three relays list the voters,
and three list two of those. A replica lists its own relay and the next. Settings are the defaults, with TLS and a password. The status showed UDP on the far links, and TCP inside the regions.

A generator with no added delay made the changes, and checked their rows on twelve replicas. When it asked all 240, its own tunnel added 9 ms to the median of one row. So a small program beside
each follower noted when a read that waited for the next position returned (**shown**), and when the status said that the node had all chunks (**whole**, polled every 10 ms). It kept the
generator's time by the quickest of every ten echoes, to about a millisecond. Six more generators sent 50,000 queries a second, and checked every answer. None was wrong.
(Their closing audit does report one violation, since it finds the first generator's resets of branches in the log.)

```sh
bench="relaychain-check bench --cluster cluster.json --ca ca.pem --system relaychain --data 1MB --branches 1000 --changes 0/s --queries 0 --writers 16"
$bench --scenario branch-lag --commits 20/s --duration 15s
$bench --scenario inserts --rows 364 --commits 5/s --duration 20s      # 100 kB of information; 116 kB on a near link
$bench --scenario inserts --rows 3636 --commits 2/s --duration 20s     # 1 MB; 1.2 to 1.4 MB
$bench --scenario changesets --features 300000 --commits 15/s --duration 20s --queries 1200
$bench --scenario insert-mix --commits 200/s --writers 64 --duration 12s    # 7 MB a second
$bench --scenario big-commit --import 480MB --commits 10/s --duration 27s   # 522 MB
```

## A collapse that was the product's

Commits of 1 MB caused no collapse. But the mix at 200 a second did, in one region of 40: the relay showed each change after 0.1 s, and its replicas after up to 20.
The relay's uplink was full, at 118 to 128 MB/s, while the replicas sent each other less every second, and at last nothing.

A replica whose [near courier](../../one-link-for-every-size.md#couriers-for-long-records) was late took its own copy, for 4 s and then ever longer. Seven copies of 7 MB a second fit the relay's link, and
forty do not. So a moment's delay made a few leave, which made the couriers late, which made the rest leave. Two more rules kept it so. A replica was referred only once it had
caught up. And one that was 256 entries behind dropped the small records, which came only from the relay, and then blamed its courier.

Now a near courier carries all records, as a far one does, and the relay is only a feed of small ones for its takers. A late replica gets another courier, and those that are far behind share some of their own.
That removed the near couriers' own rules for signing, skipping and leaving. I considered keeping small records off the couriers, with a window of receipts instead. It would cost nothing
for one-row changes, but needs a second kind of flow control, and 300 commits of 13 kB a second would still fill the link. It was not built.

| 40 replicas of 2 cores, p50/p99 in ms until the last has shown it | Before | After |
|---|---|---|
| The mix at 200 a second, on other machines | 14,330/20,423; 711/7,720 | |
| On the same machines | 12,539/not all had caught up | **86/305; 95/301** |
| The relay sends, in MB/s | 124 | 48 |
| One row at 200 a second | 55/99 | 55/108 |
| There, a replica's share of a core; its machine's with the tunnel, in % | 19; 34 | 19; 43 |

The price is a second copy of each small record inside the region. The simulator shows the same collapse once the relay's wires share one line: `TestReplicasOfARelayWithANarrowUplinkRecoverFromAStall`.

So the collapse on one machine was probably both. The forwarder, at 35 µs a packet, carries 43 MB a second for all links together, and 700 kB for 240 replicas every 2.5 s are 67.
It could not have kept up with any program. That the relays lagged too points at it, since here they did not.

## 240 replicas

Voters had 8 cores, relays 4 and replicas 3. The program was `2bdfebc1` with the cures of this entry, but for the bound of 2 s on the patience with a courier. So it lacked the
longer records and the quicker origin of the same day. Cells are p50/p99 in ms from the first statement, in three runs on one cluster. With 40 or 100 samples a p99 is the worst or the second worst.

| | Shown on each replica | Shown on the last | Whole on the last | Limit | Target for p99 |
|---|---|---|---|--:|---|
| One row | 52/63, 51/65, 50/64 | 63/94, 64/93, 61/87 | 68/103, 69/114, 65/106 | 41 | 65: **missed** |
| 100 kB | 87/119, 84/115, 87/128 | 110/243, 110/239, 116/242 | 122/262, 120/250, 124/254 | 42 | 100: **missed** |
| 1 MB | 227/329, 168/217, 164/280 | 275/378, 197/267, 229/365 | 423/1,055, 294/456, 311/531 | 49 | 200: **missed** |
| Real edits at 15 a second | 67/139, 72/222, 67/130 | 83/178, 92/244, 85/197 | 108/213, 120/419, 122/499 | 41 | |
| The mix at 200 a second | 108/387, 101/258, 100/327 | 226/651, 157/393, 400/1,376 | 283/1,363, 195/910, 5,146/10,718 | | |
| 200 small changes a second, no queries, 200 replicas watched | 50/69, 51/83, 52/75 | 69/138, 74/131, 67/101 | | 41 | |

The same three runs, by the medians of the stages:

| ms | One row | 100 kB | 1 MB |
|---|---|---|---|
| The statements and `COMMIT`, through the tunnels | 8, 8, 7 | 28, 25, 27 | 172, 121, 112 |
| Until the last relay shows it; 40 are the link's | 43, 42, 43 | 51, 49, 51 | 76, 46, 80 |
| Until the last replica shows it | 12, 14, 11 | 31, 36, 38 | 27, 30, 37 |
| Until the last is whole | | | 148, 97, 82 |
| Sum | 63, 64, 61 | 110, 110, 116 | 423, 294, 311 |

- **One row.** The median replica is within 1 ms of the last relay. The rest is the slowest of 240 machines.
- **100 kB** is sent seven times by the relay and five by a courier. That is 11 ms at 1 Gbit/s, and 20 to 39 at the rings' rates.
- **1 MB** spends most before it is confirmed. The leader sends a copy to two voters and to its relays, over one link. It then goes down a tree of siblings that is five deep.
- **The tail at 200 a second was mostly the shared cores'**, once the collapse was mended: the median replica was whole with a p99 of 426, 273 and 284 ms. The 10.7 s were one replica, whose host kept it waiting for
  1.5 of its 3 cores. The next worst had 2.4 s. They were of its region, so a starved replica probably still costs those below it a second or two.
- `db34dfc` was not measured. My script started it before the last program had let go of its ports, and the cluster was too dear for a second try.

### 520 MB

| | Until the last is whole, in s | One row meanwhile, p50/p99 in ms on the last | Before and after | Meanwhile, on each |
|---|---|---|---|---|
| 240 replicas of 3 cores | **19.5, 19.1, 19.3** | 102/154, 100/206, 94/148 | 67/113, 62/85, 61/99 | 68/110, 69/176, 67/110 |
| 40 of 2 cores | 21.7, 19.9 | 86/260, 86/195 | 57/100, 57/87 | |
| 40 of 4 cores, no queries | 12.2 | 88/208 | 57/79 | |

It was 45 to 53 s in [the last series](../../real-machines.md). **The target of 16 s is missed,** and small edits were within 50 ms of quiet in two runs of three. The slowest machine of the rings needs 14.8 s
for these bytes with nothing else to do, and a cascade goes at the pace of its slowest. With 4 cores the limit was the leader's link, which carries three copies. Two cores were too few for the tunnel and the node together.

## 40 empty replicas

| | MB | Until all are whole, in s | One replica alone |
|---|--:|---|--:|
| As it was, 2 cores | 561 | 20.0 | |
| With one cascade for all, 4 cores | 524 | 18.3; and 19.8 and 14.8 when wiped again while the relay still had the old places | 7.3 |
| With all three cures, 3 cores | 631 | 15.4 | |

The relay's link was full with four copies, where one was meant. A log of each replica's changes of source showed three causes.

1. Replicas with a round trip of over 10 ms get a cascade of their own. Those that start a moment later measure theirs behind the first ones' bytes. A copy now allows for that queue.
2. Each replica that lagged its upstream tried its second source once. In a copy all lag, so all tried at once, and the cascade parted into the odd and the even places. When the halves were 16 MB apart, neither could serve the other.
   A stall did the same, as everyone below it blamed their sibling. Now a replica asks the next source how much that has, and moves early only if it is more.
3. A sibling answers a drop with "gone". A replica that came straight back took that late answer for a refusal, and went on to the relay. It has no test of its own.

My first cure of the second only narrowed the trials. A test of a slow sibling then failed, since the trials had been hiding the blame that spread.

The relay now sends one copy, and a second for a few seconds. The rate rose from 28 to 41 MB/s, where one replica alone had 72 on other machines. So the time is about 1.8 times one copy's, and **the target of 1.5 is missed.**
That is one run: my script spoilt two more, by wiping the replicas again while the benchmark still waited. In the first of those most were whole after about 17 s. The cures were not measured one by one.

## Promises under faults

`relaychain-check` ran once for 30 minutes, on `e846ade9` with the cures above. The tree and the links were the same, without caps. Each voter and relay had a machine of 4 cores, and eight replicas shared one.
One replica in eight had `accept_writes`, and two in seven kept nothing or a part. `max_staleness` was 10 s, `hold` 30 s, `min_history` 60 s and `gc_interval` 30 s.

```sh
relaychain-check run record.gz --cluster cluster.json --ca ca.pem --accepting ... --max-staleness 10s --duration 30m --branches 40000 \
  --writes 80 --reads 2000 --queries 30000 --tellers 8 --largest-mib 16 --users --undone 20 --releases 20s --seed 7
```

Each node was struck on a seeded schedule of its own, and a second schedule cut power and links. A power loss drops unsynced writes, and I also removed the voters' records in memory. An outage lasted until the node
was ready again, by the checker's clock. Blocked UDP and partitions among replicas excused nothing. There were no clock jumps, and no full or damaged disks.

| | |
|---|--:|
| Kills; with more during the start; SIGTERM; pauses; wipes | 324; 311; 308; 313; 337 |
| Nodes that lost power. All voters did so at once 7 times, a region 4 times, and all 240 replicas once | 433 |
| Nodes in two-way; one-way partitions | 95; 44 |
| A machine's UDP dropped silently, for up to 40 s | 285 |
| Writes confirmed; refused; with an unknown outcome | 121,500; 24,009; 258 |
| Reads answered; refused | 54.4 million; 2.2 million |
| **Violations of the 28 checks other than availability** | **0** |
| **Of availability for reads,** in 47,601,905 checks; **for writes,** in 210,119 | **1; 5** |

All 249 nodes served the last write with no operator. All six violations were at replicas with `accept_writes`.

- Five branch operations that named a commit got error 1297, "the transaction began before it had filled in its log". Each came 41 to 80 s after that replica had been wiped and had taken a snapshot.
  `Tx.CheckLog` gives that error when the log has grown backwards since the view was opened, and the engine tries a statement again once, if it has left no trace. A procedure had always left one, which [is mended](../../bugs/branch-at-a-hash-is-refused-while-the-log-fills.md). The run was not repeated.
- One check that reads the latest got no answer in 15 s. It began while all six relays were cut off, and its replica changed parents five times as they came back. The cause is not known.

A first start was given up after five minutes, and not judged. The first power loss had emptied the voters' configuration files, which my script had copied without `sync`. The deployment guide now says so.
That start had 48,000 lookups a second, which kept the checker's machine four fifths busy, so the second had 30,000.

## 1,000 replicas and a million branches

Only seven of [the twelve regions](../../a-thousand-replicas.md) could be had: Virginia with the voters, São Paulo, Oregon, Tokyo, Sydney, Frankfurt and Mumbai. Round trips were 42 to 220 ms with 1% loss, and Sydney's replicas five hops deep.
A region's two relays shared a machine of 4 cores, and its 143 replicas seven such. Voters had 8 cores. The program was that of the faults. The generator checked 14 replicas, and no answer was wrong.

**Starting them all empty went badly, and that is the product's fault. It is not mended.** Replicas whose own relays were still copying borrowed the first that was ready, and stayed with it. So 793 took a snapshot of 50 MB each
from Virginia's one machine, most of them across regions, and over 80 from the voters. All relays were whole after 50 s, but only 196 replicas after 95 s and about 350 after 220. I restarted the rest, which then had their own relays.
After 95 s more 855 were whole, and after at most 200 all were. Siblings do not share a snapshot. Until they do, or wait for their relay, start the relays first.

| p50/p99 in ms; the limit is 93.5 | Each of Sydney's replicas | The last relay | The last of 1,000 |
|---|---|---|---|
| 10 changes a second, 100 of them | 136/178 | 137/254 | 171/273 |
| 200 a second, three runs of 12 s | 157/447, 153/223, 162/340 | 338/806, 403/949, 475/1,153 | **1,208/1,873, 1,160/4,072, 1,861/3,127** |
| The same, with the leader killed | 158/348, and 552 at worst | 432/1,138 | 1,335/4,069 |

**The last of 1,000 at 200 a second was not measured fairly.** The hosts withheld up to 2.6 of the 4 cores of three relays' machines, and over 2 of some replicas' machines. Those regions were the slowest. Sydney's machines were left
mostly alone, and its last replica had 426/760, 208/353 and 293/562. So the aim of a p99 within 50 ms of the simulator's 115 is missed even there.

| At 10; 200 changes a second | Cores | Sends, MB/s | Private memory, MB |
|---|---|---|---|
| The leader | 0.46; 0.80 | 0.2; 0.8 | 521; 555 |
| A relay with 71 replicas of its own, which is a feed of 71 more | 0.17; 0.65 to 0.87 | 1; 12 | about 550 |
| A replica | 0.014; 0.07 | | 39; 49 |

In a relay's profile 70% is sending records, and a fifth of that is signing them, once for each courier. One signature for all would save most of that fifth. Reports, proofs and offers are 5%.
The election cost about 0.3 s at the nearest relay, and each of the 64 writers one statement. A million branches took 132 s to make. `closeTo` without its quarter was not tried.
