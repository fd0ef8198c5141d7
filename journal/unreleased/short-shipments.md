# Short shipments ride in the Raft log

*This describes [work that was never released](README.md), and not the product.*

## The problem

At 9cc68fa a commit had two ways. Up to 256 KiB it sat in its entry's record: one round of syncs, but it left only after
the commit, was unpacked at each hop in turn, took no short cut above 14 KiB, and held up the entries behind it. Above
that it was a shipment, which has none of those faults. But each cost a TLS connection to every voter, a file on every
node, a pack that was thrown away and done again, and a flush of each voter's store before the Raft round. It could not
be chained, and it lost its deltas on disk. The p99 of map edits, 400 kB, lies just there.

## How the voters get the bytes

Only the last was built. The first two were judged by counting syncs, and by what can go wrong.

| Way | Syncs in a row | Against |
|---|---|---|
| Push to the voters, flush their stores, then propose | 3: pack, log, Raft | Each flush holds up the Raft log's writer. A write must wait for the one before it on its branch |
| The same, with the flush beside the Raft sync | 2 | Unsafe. After a power loss a voter may have the entry and not its chunks, and [win an election](../chunks-and-the-raft-log.md) |
| **The parts in the command. Each voter makes the shipment from them** | 1 | Later writes wait behind up to 2 MiB. The bytes go to the Raft log as well as to a pack |

The third needs no new argument for safety, since a record's bundle was always durable through the Raft log. A follower
must be able to go on from another voter, so all must make the same bytes. Ed25519 is deterministic, and the key comes
from the group's secret and the shipment's ID.

Between regions 2 MiB would hold small writes up for 160 ms at 100 Mbit/s. So where a voter is 10 ms away, the limit
stays at 256 KiB. That case has a test, and was not timed.

The stream is packed into memory until it is known to be short or long, and a long one goes on from there. So the first
byte of a short one leaves only when all is packed. That costs 4 to 5 ms for 1 MB, and gives the notice an exact size.

A chained write may build on one that has no position yet. Its notice says `Pending`, and followers unpack it when its
entry comes. Its bytes still travel ahead.

## The threshold

The figures on links are from [a rig](short-cuts-for-every-size.md#the-problem) that is not in this repository. Its commits
insert random bytes, and the benchmark's `inserts` and `map-edits` are the nearest to it. Here it made 40 commits at four a
second, in the tree at 1% loss, with all 21 nodes on six cores. One run each of `925cf2a`, which differs only in `maxRecordBundle`. Times are p50/p99 in ms from the statement.

| Size | Limit | Records up to 256 KiB | Records up to 14 KiB | Confirmed, p50 |
|---|--:|---|---|---|
| 20 kB | 44 | 92/106 | 55/59 | 4.2; 5.0 |
| 50 kB | 46 | 103/109 | 61/68 | 6.1; 6.3 |
| 200 kB | 58 | 140/149 | 89/167 | 8.9; 11.5 |

Most of the gain is the short cut, which only a shipment takes. With no delay on the links a shipment is the dearer:
on the same six cores, 30 kB reached the last replica in 17 ms against 12, and 100 kB in 23 against 16. A profile at
400 kB had 4% of all CPU in growing the spool's one slice, which was then mended. The threshold is 14 KiB, so every
ordinary record takes all feeds.

**Under load** the two thresholds cannot be told apart. These are 1,000 commits over one link at 1% loss, on six
cores, with up to 16 writers on one branch and one voter. No change failed.

| p50/p99 in ms | Limit | 9cc68fa | Records up to 256 KiB | Records up to 14 KiB |
|---|--:|---|---|---|
| The mix, 200 a second | 197 to 239 | 132/609, 129/624, 130/523 | 51/452, 54/413, 52/602 | 53/809, 53/463, 53/301 |
| 30 kB, 300 a second, at 1 Gbit/s | 42 | 129/731 | 46/60 | 47/58 |

The mix's p99 is far from its limit either way. That was [traced later](a-busy-branch.md).

**Catching up** got worse. `bench --scenario catch-up-big --rows 200 --import 60MB --data 20MB --branches 100 --relays 1
--replicas 1` has over a thousand such commits. With records the replica received 65 MB, as at 9cc68fa, and once 102.
With shipments it received 138 and 127: it asked for every shipment, got those that were still kept, could not unpack
them without the older ones, and then took a copy of all. A node that is far behind now asks for none, and received 86
and 87 MB. The rest is not accounted for. The machine was too busy for the times to mean much: 0.7 to 9 s with records,
and 4 to 5 s now. With 8 MB, which the source still has, both took 8.7 MB and 0.45 s.

## Deltas on disk

A stage stored every chunk whole. Writing deltas into a stage's own packs would need their bases leased across a restart
and checked at admission. But nearly all edits are of leaves, and a leaf may be present at any time. So an edited leaf
goes to the store as it is unpacked, under a lease, and the flush chooses its form as for any small commit.

| Growth of a replica for 1,000 scattered rows of a million, with an index | 9cc68fa | Now |
|---|---|---|
| The first six commits, each | 8.0 to 9.1 MB | 0.6 to 1.0 |
| The next twenty, mean | 8.8 | 1.4 |

The origin of a long shipment still stores it whole, and writes it twice: to its stage, and to the spool.

One such commit is 14 MB in memory. The store made Apply wait at 10 MB, so the entry would have waited for the flush of
its own chunks. The limit is now 32 MB.

## Announcing

A short shipment has no announcement but its push. A long one had a connection to each voter, and from 32 MiB its
writer dialled the leader every 10 ms. Voters now send their whole state on the links that they have, at each change and
twice a second, and forget what is not repeated. A voter that was at its limit of shipments used to refuse the commit;
now it loads it by hash.

The list in the routes stays beside the push. It is what makes followers keep a shipment for as long as its writer
takes, and report it. Doing that in the transfer's own frames would need a second tree of reports.

## What it gave, and what is left

Three alternating runs on 32 idle cores, of 25 or 30 changes each. The new build also has
datagrams and short cuts for shipments, so only the columns for the confirmation belong to this entry.

| ms | Limit | Confirmed, p50, 9cc68fa | Now | Readable, p50, 9cc68fa | Now | p99, 9cc68fa | Now |
|---|--:|---|---|---|---|---|---|
| 100 kB from `COMMIT`, one link, no delay | 2 | 5.0, 3.7, 3.8 | 4.3, 4.1, 3.6 | 12, 8, 7 | 7, 7, 7 | 19, 11, 13 | 10, 10, 10 |
| 400 kB, the same | 2 | 16, 13, 13 | 9.5, 7.4, 7.8 | 26, 19, 18 | 16, 16, 16 | 60, 33, 33 | 24, 25, 27 |
| 1 MB, the same | 3 | 26, 18, 20 | 15, 14, 14 | 38, 27, 30 | 28, 26, 26 | 63, 37, 38 | 36, 35, 43 |
| 1 MB from `COMMIT`, one link at 1% loss | 122 | 27, 18, 17 | 15, 13, 12 | 330, 274, 267 | 155, 152, 154 | 682, 560, 564 | 163, 159, 163 |
| The same at 1 Gbit/s | 50 | 28, 18, 17 | 13, 12, 14 | 278, 259, 258 | 69, 67, 69 | 451, 639, 547 | 87, 84, 77 |
| 400 kB in the tree, at 1% loss | 74 | 40, 33, 31 | 15, 15, 15 | 498, 479, 569 | 102, 101, 102 | 933, 871, 1,328 | 201, 108, 110 |

Carrying the parts (`137fd46`) with the spool in memory (`5589c81`), before the rest, took the confirmation by three
voters on six cores from 31 to 11 ms at 400 kB, and from 54 to 25 at 1 MB.

| For 1 MB, ms | Roofline, estimated | Seen |
|---|--:|--:|
| Packing, until the first byte leaves | 0.5 | 4 to 6 |
| From there until it is confirmed | 1 | 6, on a quiet disk |
| Signing, beside the sending | 0 | 4 to 7 on one core |
| From the last byte until the entry shows | 0.3 | 0.7 to 2.6 |

So the receiving end is near its limit, and the origin is not. Half of the packing is deltas tried on leaves that are
wholly new. Signing was suspected and is not on the path: at 100 Mbit/s the link is ten times slower.
