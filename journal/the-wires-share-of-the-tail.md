# The wire's share of the tail

## The problem

In the benchmark of real edits, one row had a p99 of 137 ms against a median of 50. I guessed an unrepaired loss, which costs just that much. It was not.

Every node noted when it sent, received and applied each entry, and each resend, cut and change of a gauge. Joined with the generator's times, that gave the stages
of each slow sample. Links have 80 ms, 100 Mbit/s and 1% loss. Figures are from single runs on an idle machine of 32 cores, unless stated.

## What was found, and what each cure gains

| Cause | Cure | Before | After |
|---|---|---|---|
| [A near replica's link counted as full](bugs/near-replica-gets-its-bundles-detached.md), in about half of the runs | Receipts say that it is local | Up to ten rows, p90/p99: 135/162 | 63/105, in a run that the bug spared |
| Waiting for an earlier record to be unpacked, at each hop | Not the wire's: hops now show a patch first | 63/105 | 54/81 and 52/69 |
| A link that had been clean got 3 or 4 repair packets for 128 | Repair for 1% at least, which costs such a link 2.5% of its bytes | The worst of ten first megabytes, simulated: 208 or more | under 140 |
| Clumps of packets raised the gauge | A ceiling, see below | 61 to 66 MB/s on a link of 12.5, and 4 MB in 574 to 602 ms, simulated | under 440, and no overflow |
| A late receipt, or a burst longer than any before, detached bundles | A link of datagrams must have had a backlog for 150 ms | 18 to 101 shipments of detached bundles in 12 s of the mix at 200 a second | 0 |

Receipts go by TCP, so one in a hundred is 280 ms late. A detached bundle is asked of the parent, which is the long way, and it stops the extra feeds for 2 s.

What is left of the wire in that benchmark, from the voter's write to the relay's read, is 41.3 ms at the median, 45 at p90, and 54 to 63 at p99. The last are the
records of over 100 kB, at the link's rate. No slow sample was an unrepaired loss.

## The gauge's ceiling

The gauge forgives a first packet for being late by twice the jitter. Short stalls count as jitter too, and a burst of 10 ms that arrives within 3 then seems three
times as quick. That is harmless until the next long commit overflows the link's queue, which cuts the window and doubles the repair.

| Simulated | Short stalls | p99 of map edits with 20 ms of jitter, at 100; 1,000 Mbit/s |
|---|---|---|
| As it was | overflows | 103; 73 |
| Forgive at most a quarter of the sample's span | overflows less | 123; 112 |
| Half of it, and probe less after samples that fall short | sound | 114; 104 |
| Keep the rate, and bound the window by the stricter estimate | overflows less | 103; 73 |
| **Forgive all up to what the link carried when it was last full, and a quarter beyond** | sound | 103; 73 |

A link that has never been full has no ceiling, so its first long commit can still overflow.

A sudden stall still makes a busy path send all its overdue blocks again. Waiting one more round trip saved 21 ms of a stall of 60 in the simulation. But a real outage
would then come close to the breaker's patience, so I left it.

## The other rows

| p50/p99 in ms | Now | Target for p99 | Of the median: until it is sent; the link; the read |
|---|--:|--:|---|
| One row on one link | 44/47.7 | 47 | 2.7; 40.5; 0.4 |
| 100 kB | 65/84 | 65 | 8.9; 49.7; 5.4 |
| 1 MB from `COMMIT`; the p99 is the worst of 100, and p90 is 170 | 150/266 | 155 | |
| The mix at one a second, in the tree | 50/119 | 100 | |
| Real edits at one a second, 45 of them | 58/124 | | 7.2; 41.8; 2.4 |

The first four ran side by side, in seven clusters. The link is within a millisecond of what its delay, headers and repair allow, so the rest is the ends'.

**240 replicas could not be measured.** With a host for each, every packet inside a region passes the one process that carries all links, at about 35 µs. Beside 50,000
queries a second, the first two changes of one row were on all replicas after 62 and 56 ms, and those of 70 kB after 198 and 168. From the first of 700 kB on, of which one came
every 2.5 s, the lag was 20 to 50 s, for the relays too. No answer was wrong. How much of that is the forwarder's was not found out.

## Bytes

| kB for a change | Content | A relay's main link, with its repair | Each other feed | A replica's far spare |
|---|--:|--:|--:|--:|
| Real edits at 15 a second | 2.2 | 9.4 (2.2) | 2.3 to 3.1 | 2.3 |
| The mix at 50 a second | 26 | 31.4 (3.4) | 2.2 to 2.9 | 2.1 |
| The mix at 200 a second | 26 | 30.8 (2.8) | 1.5 to 2.1 | 1.4 |

About 300 packets in 30 s were sent again over 39 links, which is what the loss of lone acks would cause. So a full link has nothing big left to save: headers and
repair are 5.5% each.

## Under strain

These are from the simulator's region, with a bot at twice the link's rate. Cells are the worst lag.

| | Before | After |
|---|--:|--:|
| Commits of 5 kB over 21 or 1,001 branches | 6.2 and 6.6 s | under 1 s |
| The relay's connection is reset every 1.9 s | 8.2 s | 2.3 s |

**Many branches.** No ref had an eighth of the window, so none counted as flooding. Now 2 KiB are enough if most of the window went to such refs. A shipment for each ref
would be one for each commit, so over four refs share one. It has every bundle of its span, also those that went attached, since any upstream must be able to make it
from its name. A flood of commits under 2 KiB, each on another branch, still passes.

**A backlog that the window cannot see** was found last, on real packets. See [its bug](bugs/backlog-in-the-log-is-never-detached.md). The figures on the idle machine are from before that cure.

**A new subscription** got two seconds of its backlog with the bundles, before the upstream saw that it was slow. Behind a proxy that is megabytes. The relay left
that parent for being slow, and began again. It now says at once that its line is full. In a storm on a line of 2 MB/s, a relay that had crawled at a few entries a second
then caught up. That storm still fails, with 64 violations against 119 before, in single runs: a refilling relay and the couriers each take the same data, and reads that need a new proof time out meanwhile.

**That change, 826f1151, was taken back,** so the second row above and the storm's 64 no longer hold. Behind a line of 15 kB/s it left the relay changing parents
for minutes, probably as shipments then starved the heartbeats. [The bug](bugs/relay-shuns-a-blameless-upstream.md) has the figures.
