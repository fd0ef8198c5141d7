# The slow record was not the wire

## The problem

In the benchmark of real edits, [a record of 176 kB](edits-first.md) took 160 to 200 ms from being confirmed to being readable, and the next small edits nearly as long.
The suspects were a cold gauge, too few repair packets and a resend. **It was none of them.** Each node noted when it sent, received and applied each entry, and its CPU and page faults.
Links have 80 ms, 100 Mbit/s and 1% loss. Runs are single and from an idle machine with 32 cores, unless marked † for five cores of a busy one.

| ms from `COMMIT` | Sent | At the relay | Shown by the replica | Read |
|---|--:|--:|--:|--:|
| The event, in a run whose host was busy | 42 | 113 | 116 | 223 |
| The same edit in the next run | 29 | 96 | 104 | 125 |
| Now, in two runs | 19, 22 | 76, 83 | 77, 85 | 92, 97 |

It is the run's first big edit, and a bot follows it with others at once. The second record made every node hurry with the first, on up to six cores. Together they passed the
3 MB at which a flush begins, and that hurried all that followed. So 21 processes wanted over a hundred cores, while their heaps grew for the first time: 43,000 page faults in 68 ms. The readers
waited among them. I infer that a busy host makes those faults slow, since the event was long only then. With one relay and one replica, the read took 10 ms †.

## What each change gains

| Change | Without it | With it |
|---|---|---|
| Openings hurry once 8 MB have piled up, and a flush in the background first lets them end | that edit and the next 112 and 102 ms; p99 105, and 102 from `COMMIT` | 92, and not among the slowest; 98 and 89. One pair of runs, and later ones gave 104 and 93 |
| A block's repair waits for half of the time that the link should be busy | the first 170 kB with one loss: 58.7 ms, simulated | under 55.6 |
| A message that is written in pieces is one block | 100 kB: 120.6 kB on the link † | 116.0 |
| [Dense patches stay in their records](what-fits-in-a-record.md) | 40 entries shown without their chunks | none |

A cold gauge had a small part after all. It reads a quarter too low, so the last repair packets left 5 ms after the link had fallen idle.

## Three weaknesses that this uncovered

The new blocks made three simulated tests fail. Two of them failed before too, with other seeds or sizes.

| Found | Cure | Before | After |
|---|---|---|---|
| Each rise of the capacity lifted [the gauge's ceiling](the-wires-share-of-the-tail.md#the-gauges-ceiling) for the next | Falling short only lowers it | 27 to 43 MB/s on a link of 12.5, in 6 runs of 12 | in none |
| A short message beside a long one waited a 16th of a round trip for its repair | A 32nd | up to 67 ms, in 24 seeds | 64 |
| Loss at a full queue was learnt as the link's chance, up to 4%, and then cut nothing | Not for 30 s after an overflow | a TCP rival kept under half of its rate for 5 of 40 sizes of message, and 19% at worst | for 2, and 27% |

Those two are messages of 81 and 88 kB on 20 Mbit/s with a queue of 10 ms. They probably lose too few packets at a time to count as an overflow.

One more was found and left. When a link that has long been clean begins to lose 3%, a long transfer takes that for an overflow in 3 runs of 16, and then needs 1.4 to 2.1 times as long. At 2% it never did.

## Where the rows stand

Cells are in ms. The stages are medians, so they add up to less than the p99.

| | p99 | Target | Limit | Until it is sent | The link | Hops and the read | From there to the p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| One row on one link | 45.5 | 47 | 42 | 2.5 | 40.6 | 0.7 | 1.7 |
| 100 kB | 65.4 | 65 | 50 | 6.0 | 49.2 | 2.7 | 7.5 |
| 1 MB from `COMMIT`; stages of one sample † | 156 | 155 | 122 | 5 | 131 | 3 | 17 |
| Real edits; stages of those over 1,000 rows | 98, 104, 103 | 90 | 44 | 17 + 18 | 48 | 13 | 2 to 8 |
| The same from `COMMIT` | 89, 93, 95 | 65 | 44 | 18 | 48 | 13 | 10 to 16 |

The 17 ms of statements are from [an earlier run](unreleased/81774e5b/figures-after-showing-first.md). At one real edit a second, three clusters with 50 each had medians of 57 ms, and at worst 94, 102 and 111.

With headers and repair, 100 kB need 49.1 ms of the link and 1 MB 131.4. The seventh biggest edit has about 85 kB, and needs 47.7. So in each row the link is within a
millisecond of its roofline, and what is missed lies at the two ends. In the second and third rows the p99 of confirming, 11.5 and 40 ms, is twice its median.
The designs for this stretch were [TCP](bulk-on-lossy-links.md), [datagrams](datagrams-under-the-connections.md) and [three ways for long commits](one-link-for-every-size.md).

## The mix at a low rate, and with outages: missed

| In the tree | Samples | p99, ms | Target | p99 of confirming |
|---|--:|--:|--:|--:|
| One a second in each of four clusters; the same beside four more | 260 | 156; 201 | 100 | 68; 98 |
| Eight a second in one cluster, as the machine's first run; as its fifth | 200; 160 | 141; 105 | | 66; 32 |
| Outages of 50 ms, two a second in four clusters; beside four more | 420; 520 | 158; 183 | 150 | 31; 70 |
| The same at ten a second in one | 400 | 198 | | 24 |

The 105 was a commit of 451 kB: 10 ms until its shipment began, 40 of delay, 41 for its bytes, 9 in which the link was not kept full, and 5 for the last hop and the read.
In the first run a like shipment began after 32 ms, and the kernel had three quarters of the CPU, at about 40 µs for each page fault against 15 later. The runs with four clusters were not traced.

An outage costs a record of over 14 KiB, which has one feed, 5 ms to be sent, 87 to be missed and 43 or more to be sent again. About 1.5% of the changes meet one on some link, so
the roofline of the p99 is about 145. One traced resend came after 136 ms in place of 87, and that path's window was then cut. The cause was not found.

50 MB take 4.9 s, which meets the target of 5.

## Bytes: missed

The target is three times the content, or 6.6 kB for a real edit. The link carries 9.2 †.

| | kB |
|---|--:|
| New bytes of rows and index keys, compressed | 4.7 |
| The steps that say where they go | 1.5 |
| The entry and signposts | 0.5 |
| Repair, headers and heartbeats | 2.5 |

The first two are from compressing the dumped halves of all patches again, and are approximate. The record alone is at the target, so no transport can meet it. A coordinate is a double, of which
five bytes do not compress, and the spatial index has it again in another form. The strongest zstd saves a tenth. [Two designs were built](a-patch-of-the-tree.md), and the one that is left, edits of rows,
needs the schema on every node. 200 scattered deletes take under 2 kB a tree, and 200 scattered updates of a table 5.9 kB, where the target is 20.
