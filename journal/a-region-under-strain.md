# A region under strain

All figures are rough: single runs on five cores of a busy machine. The cluster has real packets and a round trip of 80 ms
between its two regions, and one relay with 40 replicas in the far one.

## The problem

A relay that lagged by a second counted as unsound. Each of its replicas then borrowed an upstream across the same link, which starved the
relay further. A bot wrote at twice the rate of a 20 Mbit/s link for 10 s, and then at 15% of it. That backlog needs 11 s. Fifty seconds
later the replicas were 831 entries behind and refusing reads, and the link was still full. The loss of the relay did the same. And in calm
times every replica took its second feed from afar.

## The rule, and what each part gains

The copies that enter a region must not grow with its replicas. `958674e4` has three parts, which act in different runs.

| Part | Run | `db34dfc` | `958674e4` |
|---|---|---|---|
| Stay with a near upstream that makes progress | the burst | never back; reads refused | back within 20 s, none refused; worst lag 13 s |
| No unlisted far feed | 200 one-row changes a second | 61.5 Mbit/s | 4.3 to 4.8 |
| One courier for the siblings | relay killed, at 20 commits of 20 kB a second | 118 Mbit/s offered; not back a minute after the relay | 4.9 Mbit/s; worst lag 0.6 s |
| | relay killed, at 200 one-row changes a second | 61 Mbit/s; worst lag 0.3 s | 2.5 Mbit/s; worst lag 1.2 s |

The last row is the price. The standing far feed used to hide the loss of a relay, and now that takes a dial. Replicas that list a far
spare keep that protection, through a courier, for one more copy.

`test/planted` takes each part out of the simulator's region of 12 replicas. Without the first, the region is 26 s behind when it should
be well, even with couriers. Without couriers, a dead relay makes 4.8 copies, which is all that the link holds. Without both, reads are refused.

The feeds lose nothing on lossy links. These are p99 in ms of one row on the last of twelve replicas in six regions, at 1% loss and eight changes a second.
Each replica lists its own relay and a far one.

| | `db34dfc` | `c665e199` |
|---|---|---|
| Random loss, two runs of 800 | 52, 73 | 53, 51 |
| Loss in outages of 50 ms, and a relay that pauses for 200 ms | 90 | 89 |
| kB between regions for each change | 32 | 28 |

A whole region that returns was the same loop. It was away for 20 s, at 20 commits of 20 kB a second.

| Until all 40 serve; MB on the link | `db34dfc` | `c665e199` |
|---|---|---|
| After a power cut | 21 s; 236 | 5 s; 36 |
| After a cut link | 22 s; 289 | 6 s; 71 |
| After a restart of all nodes | 5 s; 11 | 6 s; 4 |
| With empty disks, for 72 and 57 MB of packs | not within 40 s; 636 | 17 s; 149 |

The backlog is about 10 MB, so several copies still cross in the first seconds. Where they come from was not traced.

## How siblings share entries

"Siblings cannot lie" had rested on entries never coming from one. Anyone with a token can make a replica, and a follower cannot check an entry's
MAC. Only the last option was built; the numbers of the others are estimates, for 40 replicas at 200 changes a second.

| Option | Against |
|---|---|
| A replica acts as a relay | It could forge entries and proofs. It also keeps no bundles and no history |
| Entries from the upstream, bundles from a sibling | 11 to 16 Mbit/s, which grows with the replicas |
| The upstream sends each replica the hash of its head every 50 ms | 0.8 Mbit/s, which grows too; and records wait in memory for their hash |
| The leader names a deputy for each relay | The region must hear of a dead deputy over the link that has failed. It does not cover listed spares |
| **The upstream picks a courier, and signs what it sends there** | A signature for each record. A sibling checks it only if no other feed was quicker |

The courier is then only another path for the upstream's frames. A record from it enters the core as the upstream's own, so order, forks,
holds and `forget` needed no new rule. The upstream decides, and not the replicas, since 39 that lose their courier at once would otherwise all take
a backlog directly before they heard of each other.

"An upstream serves relays first" was not built. The relay and the replicas usually ask different upstreams, so none of those sees the contest.
With couriers there are at most two or three flows. Replicas with `discover = false` and a far spare do take a copy each, and go home once that has
proved slow, which frees the link for the relay.

## What the simulator found

It showed seven more loops, some only on a narrower link than that of the real runs, which had passed.

| Loop | Cure |
|---|---|
| Siblings chose among far relays by measured delay, which the queue on their link decides. They never agreed, and each move made a new courier | One order for all: lots drawn by the home's name, and distance only where it is twice as much |
| A new parent counted as idle before its first byte could arrive, so a node asked one upstream after another for the same backlog | A new parent is busy for 500 ms |
| A parent that was working through entries which a feed had already brought counted as idle too | It is busy while the node lags |
| "How long have I been behind" began afresh whenever the node reached a head that it had been told of. So a relay 8 s behind turned its extra feeds on again | It remembers up to 64 heads |
| A feed that was turned off went on emptying its socket | The follower hangs up. The upstream also keeps only 256 KiB unsent, so proofs no longer wait behind a backlog |
| Replicas that had come home left again, since those still away starved the relay | After a slow far parent, a replica stays for half of `max_staleness` |
| A courier a few entries ahead of the relay thought its trip worthwhile, and halved the relay's rate for good | It goes home unless it has come twice as far |

The simulator itself was wrong three times. Its writes never blocked, so a proof waited behind the whole backlog. A closed connection went on sending
its queue. And a heartbeat waited for a whole frame of every other connection, where real packets alternate.

## What I got wrong

- Leaving at half of `max_staleness` was too early. Staleness exceeds the lag by the interval between asks, so the very burst that should be sat out reached it.
- I took a courier for the end of it. After a burst of 40 s the relay was refilling, its replicas left, and each then took its own *copy* from afar. Gaps
  are now filled through the courier too.

## What is left

- A relay that is steadily up to 20 s late through its own line is now borne, where its replicas used to leave after a second.
- Replicas whose first upstream is itself in another region take a copy each. A replica cannot tell whether such siblings are near each other.
- Without a relay, snapshots of the refs still cross once for each replica.

[Six more ways](bugs/full-link-multiplies-the-copies.md) in which the copies grew were found later. With `-line`, the storm now puts each region behind one capped link.

## Corner cases

### Leaving a near upstream

| A near upstream | The replica |
|---|---|
| lags, but is receiving or has had a new entry within 1.5 s; or was cut off together with the replica, and is catching up | stays, or takes another near one |
| still lags when the replica has used up two thirds of `max_staleness` | tries a far one, since the relay's own line may be the cause |
| has come half as far as the far one since the replica fell behind there, or the far one is too slow | goes back, for half of `max_staleness` and up to a minute if that keeps happening |
| is dead, silent, cut off, refilling or [slow](../docs/internals/replication.md#slow-nodes) | takes a far one. All siblings choose the same, and come back to it if a fault has scattered them |

### Couriers

A far upstream sends its records to one sibling, the **courier**, and refers the others to it. That holds for a far
parent, and for a far feed that the replicas list. The upstream signs each such record, with a key that every replica
learns from the upstream itself. So a courier passes on the true records or none. Offers, proofs and reports stay on each
replica's own link, and cost the region about 1 kB a second for each.

- The courier is the sibling that subscribed first. It keeps the latest 8 MiB of records in memory. A sibling that is
  further behind becomes a second courier, until it has caught up with the first. One that is empty, or keeps only a
  part, is no courier for those that have the data.
- Shipments come by the courier too, apart from the first part of each, which has its key. So do the chunks that a query
  waits for, and those that fill a gap, in place of a copy. A first copy comes from the upstream only if the courier
  lacks the data too. A snapshot of the refs, and the old entries after it, always do.
- A replica refuses its courier for a minute if that fails, brings nothing for 0.7 s, or keeps it 2 s behind. The upstream
  then names another, and a courier that most have left takes from that one. One that was refused in the last minute gives way to any other. The region's link may be the cause. So the
  first time doubles with each courier that is left, up to a sixth of `max_staleness`, and the second with every third
  that was behind itself, up to two thirds. A replica that is slow itself waits for at least a third.
- A replica takes its own copy if it has `discover = false`, or if three couriers in a row cannot be reached or pass on
  late what they have. So do replicas
  whose home is itself in another region: give each region a relay.
