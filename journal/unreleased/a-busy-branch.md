# Two hundred changes a second on one branch

*This describes [work that was never released](README.md), and not the product.*

## The problem

At one change a second the mix of map edits is near its limit. At 200 a second in the tree its p99 was
[2.6 to 12 s](short-cuts-for-every-size.md#sweeps-and-the-distance-left), and nobody knew why. By `59b2c16` it was worse:
three quarters of the changes could not be read within 30 s.

The runs are of the mix at 1% loss, on [a rig](short-cuts-for-every-size.md#the-problem) that is not in this repository,
with all 21 nodes, the links and the clients on twelve cores of a very
busy machine. A build with time stamps logged each entry, notice, load and unpacking, and the state of each path.

## Three faults

**An entry and its shipment waited for each other.** A node that lacks over 256 entries had just been made to
[ask for no shipments](short-shipments.md#the-threshold). At this rate that is 1.3 s. The shipment was pushed all the same,
after its entry, and so never learned its position. It waited a minute for the entry, and the replay of the entry waited for
it. In the trace a relay had all the bytes, and unpacked nothing for 30 s.

The replay now lands the shipments that it waits for. With only that, a relay still passed over shipments that were a moment
away, broke the line of deltas, and loaded 1,400 chunks by hash in one second. So a node that keeps up with the log now
passes over none.

**Short shipments starved the long one that they build on.** One of 833 kB took over a second while dozens of later ones went
first, none of which could be unpacked. A shipment now overtakes only those that it cannot build on. The test is the one by which
the receiver waits, so an import that has not committed still holds up nothing. An earlier try of this had shown nothing in the
tree, where other causes are larger. It shows on one link.

**Chance passed for congestion.** A round's loss was judged with odds of 2 in 10,000, which suit one block. But it is judged at
every ack. In a model of 6,000 packets a second with 1% of random loss, that cut the window 14 times in 20 minutes. With a dozen busy
paths, that is about once in a run. One such path then stayed under 5.9 MB/s for nine seconds, where 7.4 were offered. A path's first cut in
30 s now needs odds of 1 in 100 million, and the model has none. Later cuts are judged as before, so a path that shares a full queue
with TCP yields as it did after its first. The benchmark with a rival on real packets was not run again.

## What it gave

Alternating runs of `59b2c16` or just before, and `4724c3a`. Times are in ms.

| | Limit | p99 before | After | p50 before | After |
|---|---|---|---|---|---|
| The tree, 200 a second, 1,600 changes | 210 to 260 | 1,254, 1,304 and 1,220 failed | 7,699, 9,500, 6,933; none failed | | 4,119, 5,361, 2,732 |
| The tree, 100 a second, 1,000 changes | 150 to 180 | 501, 692, 1,033 | 399, 699, 1,723 | 75, 74, 89 | 67, 83, 127 |
| One link, 200 a second, 2,000 changes | 190 to 240 | 534, 586, 1,170 | 488, 520, 632 | 53, 55, 52 | 53, 53, 53 |
| The tree, 6 or 8 a second, 160 or 220 changes | 70 to 110 | 114, 126, 251, 148 | 248, 332, 134, 149 | 49, 48, 53, 53 | 48, 48, 55, 54 |

The last row's p99 is the second or third worst change, and says little. Its p90 was 56, 58, 69 and 67 before, and 58, 58, 70 and 66 after.

The steps by themselves have one or two runs each, with time stamps on, so only the first is beyond the noise.

| At 200 a second, p99 | The tree | One link |
|---|---|---|
| Before | 1,234 of 1,600 failed | 744 |
| The replay lands shipments | 9,708 | |
| No overtaking of a base | 5,665 | 383 |
| Recent shipments are asked for | 11,685, with a cut of the window | |
| No cut by chance | 5,021 and 7,130 | |

## What is left

The failures are gone, but the cliff in the tree is not.

- **The link is fuller than it seems.** The rows are 45% of it. A voter sent a relay 58 to 60 MB for 38 MB of shipments, which is about
  60%. The rest is records, headers and repair packets. Each short message ends a block, and so has repair packets of its own.
- **The cores are short.** A run takes 105 to 130 s of CPU, most of it in the ten seconds of load. A confirmation takes 16 to 28 ms at the
  median, against 2.6 with one replica.
- **The gauge seems to take those stalls for the link's.** Its capacity swung between 4 and 25 MB/s on links of 12.5, and its share was
  often below what was offered. With so little to spare, a backlog of a second takes several to drain, and every change on the branch
  waits in it. This was not told apart from the cores by a run on separate machines, which is the next thing to do.
- **Readers then queue.** Unpacking was up to 2 s behind the log in the last trace, while lags reached 7 s. The likely reason for the
  difference is that the rig has 16 connections to a replica, and each read in a gap loads its chunks one round trip after another.

Some suspects were cleared. A relay loaded about 60 chunks a second by hash, which is little beside the shipments. A relay with a
short cut asked its parent for 22 of 385 shipments.

The simulator cannot show the starving: a long commit took 408 ms
before and 396 after, probably since its sockets take all that is written. So the tests are those of `transfer` and `datagram`.

## Catching up

The follower that [catches up](short-shipments.md#the-threshold) on 60 MB of short commits received 94 and 100 MB, and that is not
mended. In the second run 78 MB were one copy, and 15 MB were 156 shipments that it asked for before its gap had grown to 256
entries. The 101 before those were gone, so none could be unpacked. Judging the gap by the upstream's head would save those 15 MB.
Why the copy is longer than the 65 MB of records was not looked into.

## A closed spool was taken for a full disk

On a starved machine, a relay in `TestPromoteWhileACommitIsOnItsWay` stayed short of one commit for two minutes. Its status said
that it needed more room, with the cause "the store is closed". `IsOwnFault` took every unknown error for the disk's, and so also
`store.ErrClosed`, which a dropped shipment's spool gives. The fill then rested four times as long as it had run. That error is now
retried like an outage. Which spool or stage had closed was not traced, and the failure was seen once.

In the same run, and in one before it, the relay in `TestADamagedOrphanDoesNotStopTheGroup` still gave a chunk of a deleted branch
after three minutes. A relay with a gap keeps its cache, so the cause may be the same. That is not shown.
