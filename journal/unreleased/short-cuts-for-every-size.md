# Short cuts for every size

*This describes [work that was never released](README.md), and not the product.*

## The problem

At `9cc68fa` only records of up to 14 KiB took a [short cut](../the-log-takes-every-good-path.md). Anything longer went down the listed
tree. Above 256 KiB an entry waited 20 ms for its shipment, and reads then fetched chunks that were already on their way. Map edits
have a p90 of 42 kB and a p99 of 400 kB, so their tail lay entirely beyond the quick path.

The figures below are from a rig with real packets: three voters, and six regions 80 ms apart on links of 100 Mbit/s with 1% loss.
Each region has a relay and two replicas, and three of the relays list only other relays. Lag runs from submitting a change until
the last replica has given the right answer. All 21 nodes and the links shared six cores unless it says otherwise, data was in
memory, and the rest of the machine was busy. Few samples stand behind each p99, so take it as the worst or second worst.

## What takes the short cut

| Design | For | Against |
|---|---|---|
| The quickest feed takes the parent's place for all entries and shipments, as an earlier trial had it | a few lines | Every rule that judges a parent by its entries needs a twin, and backlogs and imports must be steered back to the tree |
| It sends the first megabytes of every shipment, and the parent the rest | needs no size in advance | a round trip at the change, and the voter sends the start of every import to every relay |
| **It only pushes shipments up to a size** | The parent still sends every entry, and is the only one that is asked for anything. No rule about parents or cycles changes | needs a size in the notice, and records so short that they all race |

Only the last was built. A relay tells the short cut to push shipments up to a limit, and its parent those above. If a push makes no
progress for a round trip plus the time that it saves, the relay asks the parent for the rest, and takes each part from whoever is first.

**The limit.** A voter's uplink may carry all its short cuts. If a commit then takes T to reach a relay, and half of the copies are
for short cuts, the tree would have taken T/2 plus the hop. So a short cut pays while T is under twice the time saved. The relay
times its shipments and sets the limit by that: about 1 MB on links of their own, and 150 to 200 kB where six share an uplink.

`BenchmarkOneUplink` has one voter with 100 Mbit/s for three relays that list it and three below those. These are medians of eleven
commits in ms, in three runs side by side on busy cores.

| | 30 kB | 100 kB | 200 kB | 400 kB | 1 MB |
|---|---|---|---|---|---|
| `discover = false` | 113, 115, 120 | 144, 154, 145 | 209, 216, 213 | 271, 286, 272 | 548, 459, 518 |
| With short cuts | 71, 78, 70 | 126, 128, 123 | 195, 206, 211 | 276, 255, 257 | 495, 528, 489 |

## An entry that is ahead of its chunks

The entry now races like any other. A follower holds it while its shipment arrives, and shows it sooner only for a later entry or for
freshness. A relay passes a held entry on, once it has checked that its own store will take it. Otherwise a replica with a tighter
`max_staleness`, or a read of the latest there, would wait for the relay's reasons.

| 100 kB, 44 samples, three runs each; the limit is 50 ms | p50 | p99 | kB on all wide links |
|---|---|---|---|
| `9cc68fa` | 369, 354, 351 | 665, 562, 524 | 734 to 750 |
| `949210c`, with datagrams | 91, 70, 85 | 121, 104, 109 | 852 to 880 |
| The same without short cuts for shipments | 116, 111, 114 | 211, 209, 218 | 872 to 919 |
| The same without holding | 78, 73, 79 | 121, 94, 194 | 960 to 992 |

The runs went in pairs on two sets of cores, of which the first was slower by up to 20 ms. So holding gains nothing for a reader who
waits for that very change, since a read now ends as soon as the shipment brings its chunk. It saves an eighth of the bytes, and the
other readers of the branch get the earlier state at once instead of waiting.

| The mix, 200 samples at six a second; the limit's p99 is 70 to 84 ms | p50 | p90 | p99 | kB a change |
|---|---|---|---|---|
| `9cc68fa` | 69, 65, 97 | 566, 388, 443 | 1,214, 866, 1,190 | 328 to 353 |
| `949210c` | 51, 52, 52 | 66, 69, 64 | 157, 173, 122 | 304 to 313 |

## Loads that race a shipment

At first every read that missed a chunk asked for it, since one chunk a round trip seemed harmless. At 200 changes a second on one
branch, with twelve readers for each, it was not. The loads filled the link, the shipments starved, the gap grew, and more reads missed.
Now a node makes eight such loads at a time. On twelve overloaded cores, a relay's loads fell from 6,300 to 520, and its median wait to
be whole from 17 s to 0.7 s.

A read also used to move on only from a source that was silent. A voter that lagged kept saying that it was alive, and a read failed
after 10 s although other upstreams had the chunk. After a second all sources are now asked, which replaced a patience that doubled.

## Which second copies pay

With repair packets, a second copy helps only in an outage or behind a stalled node.

| Feeds of a relay; of a replica | kB a change of the mix | Against one copy |
|---|--:|--:|
| 1; 1 | 244 | 1 |
| 2; 1 | 272 | 1.11 |
| 2; 2, the replica's spare only up to 4 KiB | 286 | 1.17 |
| **3; 2, the replica's spare only up to 4 KiB** | 305 | 1.25 |
| 2; 2 | 323 | 1.32 |
| 3; 2, as before | 342 | 1.40 |

The relay's other path covers outages for all below it, so that stays. The replica's far spare then wins only while its relay stalls,
and it is the copy that multiplies with the replicas. The rows' own bytes, six times, are about 165 kB, so one copy is already 1.5
times those: trees, headers and repair packets. Nothing covers a shipment in an outage but sending it again.

## Sweeps, and the distance left

One run each at `04782de`, of 3 to 60 samples; p50/p99 in ms.

| | 10 kB | 16 kB | 100 kB | 400 kB | 700 kB | 1.2 MB | 5 MB | 20 MB |
|---|---|---|---|---|---|---|---|---|
| Lag | 52/57 | 56/62 | 69/78 | 120/143 | 168/334 | 324/559 | 956/1,096 | 3,645/4,406 |
| Limit | 43 | 43 | 50 | 74 | 98 | 138 | 442 | 1,642 |

| 100 kB | No loss | 3% | Round trip 2 ms | 200 ms |
|---|---|---|---|---|
| Lag | 71/86 | 74/214 | 42/60 | 132/242 |
| Limit | 50 | 50 | 11 | 110 |

In a trace of 417 kB on a busier machine, the first byte left the voter 37 ms after the statement was due, the link took 40 ms and
another 47 to 53 for 458 kB, and a relay showed the commit 1 to 2 ms after its last byte. So little is left in the follower. From a
megabyte on, the links delivered 7 to 11 MB/s from a voter and 4 to 9 from a relay, and the tree adds its hop.

One link carried 50 MB in 4.9 s with Reno, against a limit of 4.1. Two cases are far off:

- **Outages of 50 ms.** The mix had a p99 of 298 and 194 ms. A shipment that is hit waits for the outage and a round trip, and with six
  links nearly 2% of all changes are. A copy on another path would cure that, at twice the bytes.
- **The mix at a high rate on one branch.** At 100 a second it gave 62/495 and 78/1,135 ms on twelve cores, where the limit's p99 is about
  200. At 200 a second, seven runs had medians of 0.5 to 6.8 s and p99s of 2.6 to 12 s, while entries still came within 160 ms. The
  links are then offered over 80% of their rate and the cores are nearly full, and every commit waits for the long ones before it.
  It was [traced later](a-busy-branch.md).

## What I got wrong

- **A larger budget for second copies** (`68af0a2`, taken back in `399a410`), so that they would go on at 200 changes a second. They then
  take about a fifth of a link that is nearly full, by calculation. Taking it back did not help, though: the two runs after it were the
  worst, and sent no fewer bytes.
- **An average of a short cut's rates.** One loss that took a round trip looked like a slow link, and sent the next commits down the
  tree. A shared uplink slows every shipment, so the best of four counts.
- **An entry can overtake its notice.** The relay then opened the shipment without a size, and did not push it to the relays that
  wanted only long ones. They asked 120 ms later. I had taken that for the simulator's slowness, and the uplink's benchmark showed it.
- **Sending one branch's shipments strictly in order,** since a later one is not unpacked before an earlier one anyway. At 200 a second
  the p99 was 9.6 and 2.6 s with it, and 6.4 and 5.6 s without. That shows nothing, so it was left out.

## One backoff

Pauses that double were written by hand in eleven places. They now come from `internal/base/backoff`. Raft's waits still shift a count of
ticks. `replication` and `primary` named 112 durations at `9cc68fa`, and 128 once datagrams were in. At `04782de` they name 100, and
eleven ranges of a backoff. Thirteen went by giving one name to waits of the protocol that were equal and meant the same. The places
that start a timer rose from 74 to 87, so there are fewer numbers to understand, but not fewer timers.
