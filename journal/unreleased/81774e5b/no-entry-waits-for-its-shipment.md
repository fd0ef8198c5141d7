# No entry waits for its shipment

Links have real packets, 80 ms, 100 Mbit/s and 1% loss. "The mix" is as in [one link for every size](../../one-link-for-every-size.md). Its sizes and times had one
seed in each comparison. The runs are single, so the figures are rough. Times are p99 in ms.

## The problem

A follower held an entry back for up to 600 ms while its shipment arrived, with later moves of the same refs. The last release promised that the log does not
wait for a commit's chunks, and waited 20 ms. The hold had been built against a cliff at 200 changes a second. That row was still at 3 to 6.7 times its limit,
and 350 a second took seconds, after the bytes had arrived.

## Where the seconds go

At 350 a second on one link, the slowest change was shown, with its data, after 460 ms. Its read ended after 2,900. **The queue is the client's.** The rig has
16 connections to a replica, and a read keeps one from the confirmation until its position shows. That takes 14.7 of them at the least possible lag. Go's pool
gives a free connection to a random waiter, so after a big commit all 16 wait for new changes while old ones starve.

A model shows how much of that is ours. It has the link, with 17% for keys, headers and repair, 8 µs a row at the writer, and nothing else. Cells are the median of 15
runs of 20 s, as multiples of the limit.

| Changes a second; connections | Later commits wait at the upstream | Their entries go, and their bundles wait | **Log and shipments share the link evenly** |
|---|--:|--:|--:|
| 50; 16 | 1.23 | 1.23 | 1.28 |
| 200; 16 | 1.40 | 1.68 | 1.88 |
| 200; any number | 1.23 | 1.23 | 1.57 |
| 350; 16 | 4.4 | 8.6 | 6.1 |
| 350; any number | 1.38 | 1.38 | 2.2 |

So no design has a smooth curve for that client. What is ours is that later records of a branch take half the link from a shipment that they build on: 2.5 MB
took 426 ms where it needs 230.

## The options

| The mix at 200 a second, limit 222 | One link, on a busy machine | The tree, on an idle one of 32 cores | Two other seeds, limit 215 |
|---|--:|--:|--:|
| A hold of 600 ms, as in `456b09e1` | 416 | 874; 736 | 697 |
| A hold of 20 ms | 433 | 574 | |
| 20 ms, and the upstream sends no long record until earlier shipments are sent | 371 | 765 | |
| **No hold**, with [other cures](../../the-wires-share-of-the-tail.md) | | 798 | 767; 559 |

The host took 74 s of CPU from the last row's three runs, and under 4 from each other pair. At 50 a second, with a limit of 158, the first two gave 268 and 266. With no
hold it was 294 and 319, beside other clusters on that machine. For 1 MB on one link the medians were 168, 158 and, with no hold, 154.

**So the hold gained nothing that stands out of the noise, and its removal did not either.** The promise decided. A relay did not pass on what it held, so the records
behind a shipment were unpacked by the relay and then by the replica, after the shipment. Without the hold both do so at once, but a read that begins late waits for
the newest entry. The row is still at 2.6 to 3.6 times its limit. At 350 a second on one link it is 2,572 against a limit of 386, and 1,652 with 128 connections.

Waiting at the upstream is the best on paper. In the tree it made links look full, so that more bundles were detached. That could be mended. But it is the same
hold in another place, and an entry of another branch would then find a backlog before it. It was a trial of 20 lines that polled, and was not kept.
The model's middle column keeps the promise, and would remove the cliff for a client with enough connections. It was not built.

With the hold went its two limits, the record of whether shipments had been prompt, and the protocol's second notion of a node's position: about 220 lines.

## The cost

A plain read of a branch waits while that branch's shipment arrives, as in the last release, where the hold gave it the state before. In the benchmark of real
edits the queries' p99 and p99.9 did not suffer: 7.1 and 29 ms with the hold, and 5.3 and 18 without. A branch that takes a megabyte every second would show it.
