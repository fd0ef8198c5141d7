# A copy in volumes

## The problem

[A copy](a-copy-is-a-replay.md) was one shipment, and a shipment stays on disk until it ends. So it was cut at 4 GiB, and each replica took the rest alone: 40 copies
of 2 TB through one link. A big commit that broke off was finished by hash, also alone.

## Options

Only the last was built here.

| Way | Verdict |
|---|---|
| [Send the packs](unreleased/a-copy-is-the-packs.md) | Twice as quick, but a killed copy began again in 8 of 15 runs. The cause was not looked for, so none of it was taken |
| One endless shipment, whose spool loses its start | Needs flow control on every link, between siblings too, where a pause looks like a slow sibling |
| Many short copies | Each walks the history again, and none can end inside a commit of 2 TB |
| **One walk, cut into shipments** | Chosen. Asking for the next volume is the flow control, and siblings, signatures and adopted packs stay as they were |

- **A node asks for a volume only when it has the one before.** Asking ahead would save a round trip in 500 MiB. But the next chain would stand still until the last had ended, and
  replicas would leave sound siblings. Each volume has a new chain, in the order of asking, so a replica is never referred to one that is behind it.
- **A bookmark is a way down the tree.** Every 128 chunks the stream names the addresses from the root to the next chunk. Any source can go on there after reading those few nodes.
  A count of chunks would make it walk a terabyte in silence. A bookmark is never trusted: a commit counts only after the walk that admits it, and what that misses comes by hash.
- **Bookmarks of one copy are ordered.** So a copy that goes on from one serves every node that had come as far, and replicas share again after their relay restarts. Those that had come less far begin another.
- **The window waits, within a budget.** Replicas will differ by minutes in admitting a huge commit, and one that is left behind costs the link a second copy. Waiting without limit would let one slow disk set the pace for all.

A replica that lags tries its second source once in each shipment, for 1.6 s. That would be in every volume, and for much of it. Three replicas on crowded cores took 1.6 copies of 1 GB from their relay, which pointed to this. Now one volume in 64 has a trial.

## Sharing

Single runs of `bench --scenario empty-replicas`, so all are rough.

| | Copies that left the relay | Time, over one link's |
|---|--:|--:|
| 6 GB to 4 replicas at 2 Gbit/s, on an idle machine with 32 cores | 1.23 on its three busiest links | 2.2, or 54 s. Before, it had not ended when it was stopped at 65 s |
| 10 MB to 40 at 20 Mbit/s, in volumes of 2 MiB, on five busy cores | 1.13 on its busiest link | 4.0 |
| 20 MB likewise | not recorded | 2.54. In one volume 2.44, and before this work 2.35 |
| 100 MB likewise | | had not ended when it was stopped at 80 s, or about 1.9 |

So volumes cost a chain little, but **1.5 times one copy's time was not shown**. Forty replicas kept four of the five cores busy. In the first row the limit is probably that a replica receives,
checks the signature and writes on one goroutine; its 113 MB/s would nearly fill 1 Gbit/s.

`TestALongCopyIsShared` has eight replicas and over 16 volumes. The upstream sent 1.0 to 1.2 copies, also when it lost the copy half way, and 1.5 when a replica lost power and came back without siblings.

## Speed

Three stages were made parallel. They were measured only together.

| Stage | Was serial for, on two busy cores |
|---|---|
| Comparing each commit with its parent. Eight cores take 32 commits each, and find most sources in the commit before | 64 µs a commit |
| Storing small commits, now beside unpacking the next | 10 of 70 µs a commit |
| Hashing and signing parts | 1.5 of 2.1 s a GB |

| Seconds until whole, one run each | Before | Now |
|---|--:|--:|
| 60 MB, 600 MB and 6 GB, on the idle machine | 0.33, 1.93, 19.5 | 0.34, 1.90, 15.6 |
| 2,000 and 20,000 commits there | 0.29, 1.89 | 0.29, 1.82 |
| 60,000 commits, with both ends on the same two busy cores | 7.1 | 5.3 |

The link carried 0.1% more for big commits, and the same for history. **That is 390 MB/s where 1,000 were wanted, and little gain for history where cores are free.** The gain at 6 GB may come only from not loading the last third by hash.
I had guessed that the origin was the limit. But other stages were as slow:

- Reading the spool and sending take 1.4 to 2 s a GB on one goroutine. So do receiving and writing. Each pair could be split, and TLS would then still take about 1 s.
- Each commit is made from the hashes of the one before, in about 50 µs. One patch for many commits would let the nodes of one level be hashed together.

The first look ahead more than doubled the CPU. A closure names the parent commit, and without marks the walk followed that back through history.

## Left

- A node that starts after the first volume has gone gets another copy. It never joins the first, even if it catches up.
- [The stages of a copy](the-stages-of-a-copy.md) has later work on its speed, and on sharing after a short log.
