# What fits in a record

A commit's chunks travel in its record or as a shipment. [The choice](one-link-for-every-size.md) went by one number, 256 KiB of patch. Links here have real packets,
80 ms, 100 Mbit/s and 1% loss. Runs are single. Those marked † are rough, from five cores of a busy machine, and the others are from an idle one with 32.

## Three problems

1. **A cliff in size.** A shipment is staged whole by every node. That is little work for new rows, but 3,000 scattered ones are over 20 MB of chunks for about 300 kB of patch.
   While a shipment is missing, no entry is [shown first](show-first.md), so it also delays the small changes that it was meant to spare.
2. **Packing in vain.** New rows of 256 KiB to several megabytes were made into a patch, which was then thrown away. That took 5 to 13 ms, before the first byte could leave.
3. **A busy branch.** Its later records share each link with the shipment [that they are useless without](unreleased/81774e5b/no-entry-waits-for-its-shipment.md).

## A dense patch may have 1 MiB

A patch is dense if its chunks are four times as long. I first meant to raise the limit for all. But new rows are quicker as a shipment, which is packed, sent and
unpacked at the same time:

| Median ms | Shipment | Record |
|---|--:|--:|
| 1 MB of new rows from `COMMIT`, on one link | 150 | 162 |
| 400 kB of new rows in the tree, beside four other clusters | 110 | 124 |
| An upsert of 3,000; 5,000 scattered rows, on loopback † | 314; 401 | 124; 121 |
| One real edit of 6,705 rows, from `COMMIT` in the tree | 291 | 96 to 116 |

With that shipment, two small changes of other branches took 135 and 167 ms. Behind the record none was among the slowest. The host was busier in the shipment's run.
The price is that a small change can wait 93 ms for such a link, where it was 23. A far link therefore detaches a bundle for which it would need over 250 ms.

**A cliff remains at 48 MiB of chunks,** which bounds a node's memory: 6,000 scattered rows take 195 ms †, and 8,000 take 510 to 630. In a trace of those, five nodes spent
2.6 s of CPU on five cores, all at once, since each must stage the chunks before the entry is made. Removing it needs shipments that are opened like records.

## A sample decides early

Twelve of the chunks that do not just replace one other are packed, and the record is given up if they promise an eighth too much. It costs 0.6 ms, and only if those chunks exceed the limit.
The median of 1 MB on one link fell from 149 ms to 139 †, and that of 400 kB from 93 to 89 †. The [repair of blocks](the-slow-record-was-not-the-wire.md) changed at the same time, but not their bytes.

My first guess at which chunks are new was those that share their source with the one before. It missed half of the commits: after a parent has split, appended leaves are paired with
many old ones.

## Long records for a branch that has the log to itself: lost

If one ref alone had moved for 5 s, and over 80 times a second, its records could have 4 MiB (`d3b374e8`). For these runs a link also bore such a backlog for 400 ms before it
detached, by a dozen lines that were not committed. The runs on one link had the limit and no detaching at all times.

| p99 of the mix, ms | Its limit | Shipments | Long records |
|---|---|---|---|
| 200 a second on one link, three seeds † | 283, 235, 245 | 622, 351, 555 | **508, 300, 377** |
| 350 a second on one link; with 128 connections in place of 16 † | 315 | 1,978; 811 | **1,463; 467** |
| 200 a second in the tree, two seeds | 235, 245 | **444**, 629 | 876, **587** |
| 50 a second in the tree, with the rule forced | 132 | **161** | 217 |

The 876 was that machine's first run, which is often slow. But the tree shows no gain in any case. A long record is useless until its last byte, and then eighteen nodes
forward, open and read it at the same moment. A relay with a capped uplink would fare worse still. So it was taken back.

## The mix at high rates: missed

The target is twice the limit at 200 a second. Four seeds gave 1.7, 1.9, 2.6 and 3.9 times. During the first and the last, and one other run, the host kept the cores waiting for 34 s.
At 50 a second two gave 1.2 and 1.54, where the target is 1.5. Three designs have been built against this: [holding entries, waiting at the upstream](unreleased/81774e5b/no-entry-waits-for-its-shipment.md),
and long records. This is the run of 629 ms. The three middle rows are from that entry's model, and the last two are differences.

| | ms |
|---|--:|
| The limit | 245 |
| Keys, headers and repair, in a queue that is already long | 56 |
| Later records share the link with the shipment | 83 |
| Reads wait for one of the client's 16 connections | 76 |
| The rest on one link, which includes the writer's queue | 95 |
| The tree, whose processes keep about 18 cores busy | 74 |

In a profile of one replica, about a third of the CPU was the client's own queries. At 350 a second the client's pool decides: no design avoids that cliff in the model.
