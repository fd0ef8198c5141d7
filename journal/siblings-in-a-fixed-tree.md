# Siblings in a fixed tree

This replaces the [chain that judged its members](siblings-in-a-chain.md). It was first built, and run on real machines, in [unreleased work](unreleased/README.md).
The figures and the commits below are from there, where every commit over 14 KiB was a shipment. In the product that begins at 256 KiB, and
[shorter ones go by couriers](one-link-for-every-size.md). A replica now reports its round trip itself, and one on its relay's host still shares shipments of over 8 MiB.

## The problem

The relay timed each link of the chain, moved both ends of a slow one to the back, and after three such strikes sent that replica
its own copy. On busy hosts every link is slow now and then. In one run of an 872 MB commit, one relay sent 43 copies, its machine
dropped 155,000 packets, and small edits had a p99 of 1.3 s.

The chain also formed only after the relay had seen its own rate, and then only if that saved 10 ms for each replica. Since every commit over 14 KiB
is a shipment, most are over before that. So 1 MB went to all 40, which is 320 ms of a 1 Gbit/s uplink.

## The roofline

A node sends R bytes a second, a hop costs h, and a part of P bytes is passed on once it is whole. A tree of width k and depth d brings S bytes
in k·S/R + d·(h + k·P/R). These are ms for 40 replicas on as many hosts, with h = 2.5 ms and P = 64 KiB.

| At 1 Gbit/s | To all | Width 6 | Width 2 | Chain | Stripes |
|---|--:|--:|--:|--:|--:|
| 20 kB | **7** | 8 | 14 | 107 | 5 |
| 100 kB | 32 | **16** | 19 | 122 | 6 |
| 1 MB | 320 | 59 | **34** | 129 | 13 |
| 10 MB | 3,200 | 491 | **178** | 201 | 85 |
| 520 MB | 166,000 | 25,000 | 8,340 | **4,280** | 4,170 |
| 1 MB at 100 Mbit/s | 3,200 | 548 | **225** | 390 | 85 |

With stripes the relay sends each replica a fortieth, and each passes that to all the others. They win everywhere, by at most 21 ms up to 1 MB at 1 Gbit/s.
But they need 1,560 links for 40, and a spool that takes parts out of order, and every replica's stall is then everyone's. They were not built.

The relay picks the least of the other four from the size in the notice and TCP's round trip. The cost is a minimum of straight lines, so it has no cliff.
It assumes 1 Gbit/s rather than measure its uplink: the last row shows that the choice hardly depends on it. Between 3 and 30 kB it does, and a relay with
100 Mbit/s then takes up to 96 ms where a tree would take 60. Only three widths are used, so that connections stay warm.

Replicas on one host form a tree of their own below the first, so a shipment enters a host once. A replica on its relay's own host does not share at all.

## Who is slow

The order is fixed, and the relay keeps no account. The referral names three siblings, and goes out with the first part. Each replica decides for itself.

| Rule | What came of it |
|---|---|
| Leave a sibling only if it gives nothing | Rejected on paper. One that is ten times slower holds up all behind it, which the promises forbid |
| Leave one under a quarter of the usual rate, taken to be 3 MB/s at first | `3d6f7eb`. On links of 0.5 MB/s all replicas left sound siblings, and the relay sent 1.7 copies in the simulator, where 1.2 are allowed |
| The usual rate is learned, and halves each time that a sibling is left | No false moves there. But those behind a sibling that was always slow never learn a better rate |
| **The same, and a replica that lags tries its second source once** | `491fd2b`. If that is much quicker it gets ahead, and the first then gives nothing. This also finds a slow first replica, for which the old chain rotated its head |

All who are behind a fault see it at once, and each moves up by one. That is harmless: they then take from every other member, and only one node sends two copies.
Each further place has twice the patience, so it takes three ever longer stalls within 10 s to reach the relay.

A replica asks a sibling that is still being dialled, but only for a quarter of its patience. At first it asked the upstream meanwhile, which made 40 copies
of the start of every cold shipment.

## Datagrams inside a region

The machines of one site were 1 to 3 ms apart, so links between a relay and its replicas used datagrams. Their tunnels cost by the packet, and TCP's packets were 40 times as long.
These are single runs with the old chain, from `COMMIT` to readable on the last of 240, as p50/p99 in ms.

| | One row | 172 kB | 1.7 MB |
|---|---|---|---|
| Datagrams from 1.5 ms | 111/126 | 521/712 | 1,975/3,013 |
| Datagrams from 10 ms | 116/145 | 312/569 | 818/1,049 |

A higher threshold alone would give up repair on a short link that does lose packets. So a link under 9 ms stays with TCP until TCP's own counts show loss.
Counting every resent segment (`5141ddc`) was wrong: a burst overflows the tunnel's queue and loses many at once, and 8 or more of the busiest links went over to datagrams
during one big commit. All that a connection loses in a second now counts as one loss. A lossy link pays for three losses before it changes over.
That rule is tested on a simulated link; the sweep at 2 ms and 1% loss was not run again.

## Far relays that fed each other

With three relays in the far site, one row took 107 to 116 ms, with either release, where one link is 40. No far relay had a feed from a voter. Each had tried the voters,
advertised their delay, and then preferred its neighbours, which advertised the same and were nearer. It is distance-vector routing's count to infinity, and a layout with one relay
to a region cannot show it. A relay's first extra feed is now the one nearest to the voters (`1c18657`), which took the median to 64 to 78 ms.

Of three starts with that fix, one still had no short cut. Relays that start empty had spent their trial of the voters while they could take no feed, and filled their feeds with neighbours afterwards.
They now wait for their first entry (`b3bb404`).

## Corner cases

### What siblings pass on, and how

An upstream that sent each of 40 replicas its own copy would take 40 times as long. So its replicas pass shipments, first
copies and long records on to each other. Small entries, proofs and loads by hash come from the upstream, unless that is
[far](../docs/internals/replication.md#couriers).

- **A shipment** goes along a fixed tree, in the order of the replicas' addresses. From its size and the round trips,
  the upstream picks the quickest of four shapes: to all, or with each replica feeding six, two or one. It enters a host
  once. A replica on its upstream's own host shares only shipments of over 8 MiB.
- The upstream names the three siblings above each replica. The replica moves up by one if a sibling fails, or for about
  100 to 400 ms gives under a quarter of the usual rate, and passes that one over for 10 s to a minute. After the third it
  takes from the upstream. One that lags also tries the second once, in case the first was always slow.
- **Records** go to six replicas, or to the root of their number, as [couriers](../docs/internals/replication.md#couriers) for the others, who get only
  those of up to 14 KiB from the upstream too. That is for replicas within 5 ms of it, and not on its host. A replica whose courier fails, or is
  about 200 ms late, gets another, and waits up to 2 s for later ones. Own copies would keep a full uplink full, so it takes one only after three couriers that it cannot reach, or that keep it 0.7 s from what they have.
- The node that made a shipment signs each part, and the upstream signs each record. A replica learns both keys from its
  upstream, so a sibling can send the true bytes or none.
- A replica shares if it has `discover`, keeps all refs, and can listen on its `peer_port`, where the others must reach
  it at its `host`. Otherwise it takes its own copy.
