# A copy is a replay

The replay was later replaced: see [a-copy-is-the-packs](a-copy-is-the-packs.md).

## The problem

At `5677a85` a commit travelled as deltas only to a node that was there when it was made. Everything else came by hash, and a hash does not name its base.

- A replica that copied 20,000 one-row commits received 280 MB where a live one had received 27, and kept 285 MB where that kept 63.
- Loads by hash always come from the upstream, so 40 empty replicas took 40 copies of their relay's link.
- Once one commit was missing, each later one lacked the base of its deltas and was thrown away. The fill then fetched it again, whole, a round trip for each level of
  its trees. At 480 commits a second over 80 ms there were always new ones by then, so the gap never closed.
- A fill waited for every shipment up to the head, also for those of branches that the same log had since deleted.

## Options

Only the last was built, so the others have reasons and no figures.

| Way | For | Against |
|---|---|---|
| A load returns the record as it is stored, delta or not | Small. Keeps the crawl and its resumption | Stored deltas lean on one whole version, so they are about twice the deltas that travelled live (48 MB of packs against 27 on the link). A swollen source stays contagious. Nothing is shared |
| A load names the base that it has | No state at the sender | The receiver learns a base only from the commit before, which is a round trip for each commit |
| Send the packs | No CPU | Garbage and a relay's history go too, and it serves no resync |
| Newest commit first, the past as backward deltas | The present is whole, so it is the quickest to read | Nothing is whole until the end, so a stage would have to hold deltas, and every rule about bases would need a second form for stages |
| **Oldest commit first, each as an edit of its first parent** | Every prefix is whole. A small commit goes through the same `Apply` as a live one, so the copy has the live follower's disk by construction, and the store needed no new rule | The walk and the applying are each one goroutine |

The stream is a shipment, so it got cut-through at relays, chains of siblings and signatures for nothing. All that replication had to learn of the format
is which children of a chunk are its parents. The same walk tells `gc --full` which chunk replaced which.

The same thought closes a gap. The bundle of an entry that cannot be stored yet waits in memory, and is replayed when what it lacks has come. That needs no round trip, so
each round is shorter than the last.

## Figures

One machine of 32 cores, shared with other work at a load average of 50 to 140. Three alternating runs of `5677a85` and `ef95714`, all given. Every answer was checked.

**History.** Three primaries, a relay and a live replica; 300,000 rows, then 20,000 updates of one random row; then a new replica. Sizes are of the whole data directory, in MB.

| | `5677a85` | Now | Over a live replica's |
|---|---|---|---|
| A live replica's disk | 62.5, 63.8, 63.8 | 65.4, 64.4, 65.5 | |
| The copy's disk | 291, 284, 281 | 66.2, 65.4, 66.0 | 1.01 to 1.02, from 4.4 to 4.7 |
| The copy's link (live: 27.2 to 27.6) | 284, 277, 274 | 27.6, 27.4, 27.6 | 1.00, from 10 |
| A primary's disk | 329, 321, 319 | 97.1, 96.0, 97.2 | 1.48 to 1.49, from 5.0 to 5.3 |
| A copy that `5677a85` made, before and after `gc --full` | 288, 285, 295 | 58.9, 59.0, 59.3, in 6.5 to 8.1 s | |
| Its primary likewise | 326, 323, 333 | 88.3, 88.3, 89.0 | |
| **The copy's time on loopback, in s** | 1.2, 1.0, 1.0 | **3.0, 4.3, 2.6** | |

A primary's packs now equal a replica's. Its excess is 12 MB of bundles in its log and 21 MB of Raft log, and the latter does not grow.

**Gaps.** One primary, relay and replica, with a proxy on one link.

| | `5677a85` | Now |
|---|---|---|
| Three imports of 20 MB, each deleted, then 0.5 MB that stays; 20 Mbit/s. MB received | 63.8, 63.8, 63.8 | 3.5, 3.0, 2.9 |
| Seconds from the last write until whole | 26.3, 29.4, 25.1 | 0.4, 0.5, 0.5 |
| The same while the replica is stopped. MB received | 63.8, 63.8, 63.8 | 0.6, 0.6, 0.6 |
| 10 MB, then 480 commits a second on that branch; 80 ms, 100 Mbit/s. Seconds until whole | not in 20, three times | 1.3, 1.1, 1.2 |
| 80 MB pass a relay that keeps nothing on a disk of 42 MB. Least free, in MB; one run | 0 | 5.2, its reserve |

The 3 MB crossed the link before the deletes were made.

**Many at once.** `bench --node-rate 100Mbit --primaries 1`; the times include starting the processes.

| Seconds until the last is whole | `5677a85` | Now |
|---|---|---|
| `empty-replicas`: 40 under one relay, 30 MB, 100 branches. One copy takes 2.5 s | 108, 110, 104 | 7.8, 4.5, 5.4 |
| `empty-tree`: 80 under 4 empty relays, 10 MB, 800 branches. The primary's two copies take 1.7 s | 57, 57, 56 | 4.8, 7.4, 8.2 |

The first of those rows misses twice one copy's time in two runs of three, with about 1 s of starting up in each. With 60 MB and 1,000 branches at `6f8bb65`, at a load of 35 to 65,
sixteen runs took 1.42 to 2.64 times one copy, with a median of 1.51. Two were over 2. In the one slow run that was traced, a replica stood still for 0.8 s and the chain behind it with it.
The run of 2.64 was not traced.

**A big commit.** 150 MB through three primaries, a relay and two replicas. The kernel counted 319 MB of writes on each of the six at `5677a85`. Now it counts 164 MB on five, and 319 on
the primary that made the commit. All three runs agreed. The time of 520 MB to 240 replicas, and that of 1,000 empty replicas, need real machines and were not measured.

## Why 1,000 empty replicas took 170 s

The guess was that empty nodes crowd onto the first relay that is ready. In a run of the tree above at `5677a85`, the four relays fed 20, 20, 21 and 25 nodes and sent 344 to 447 MB each,
so there was hardly any crowding, though only a quarter of those replicas had a second upstream. The busiest relay's bytes alone were 36 of the run's 47 s.

The same sum fits [the real machines](real-machines.md#1000-replicas-again). A thousand copies of 100 MB had to leave six machines that sent about 200 MB/s each, which is 83 s if the load is even.
The 25 s of `1252a5d` were on machines that sent 1 GB/s. The rest is probably the relays' cores: a relay that was still copying unpacked and hashed each chunk again for each replica that asked. That was
read from the code, and not profiled.

## Writing a commit once

| Way | Why not |
|---|---|
| Keep only the latest parts, in memory | A sibling that falls behind, or a link slower than the origin's packing, loses the stream |
| Keep each part as a list of addresses, and read the chunks back from the store | The bytes must come back the same for the signature, but a store may encode a chunk anew. And each reader costs a look-up for each chunk |
| **The spool is the pack** | chosen |

A pack is found through its index, so anything may lie between its records. The origin puts each whole chunk's checksum into the stream, and the receiver's file is then a
pack with about 0.3% of garbage. A file may be admitted only once, so each big commit of a copy starts its own, and the first 2 MB of any commit go to a scratch file, so that small ones make no small packs.

**The origin still writes twice**, once to its stage and once to the unsynced scratch file. The list of addresses would work there, since its source does not change, but it would
trade one write for a look-up for each chunk and reader.

## Wrong guesses, and what was found on the way

- **Sharing the chunks is enough.** The first run with 40 replicas took 3.8 times one copy. Each also took 1.8 MB of old log from the relay, together more than the copy itself.
  A replica now lets its first copy go first, for up to 30 s, and that run fell to 1.65.
- **A delta's base stays whole.** Not once a pass may shrink it while a flush chooses it. Reads now follow a second delta, which is simpler than locking the two against each other.
- **Primaries must keep chunks whole to bear damage.** It is enough to repair the base, and not the delta. That also showed that a read did not see a repaired base until it was flushed.
- Progress by hash was counted when a batch ended. On 50 kB/s, 32 batches ended together after 48 s, and a relay that was copying lost a hold of 30 s.

## Left

- **On a fast link a copy is slower.** `bench --scenario new-replica --data 300MB`, with 40,000 edited branches, took 4.7 s for 331 MB, against 1.8 s for 907 MB (one run each). They break even at about 1.5 Gbit/s.
  A commit costs about 0.1 ms on one goroutine at each end.
- A copy ends at 4 GB, or when spools have a quarter of the source's spare disk. The commit that it cuts is finished by hash, and the next copy is made for one node alone. So siblings share only that much.
  Each further copy also begins with a walk over the commits that its receiver has.
- Loads by hash could not be deleted, since queries, repairs, promotion and every broken stream need them. So `transfer` grew by about 500 lines in all.
- With first copies gone from the crawl, what had made it quick for them was deleted: [its order](copying-in-one-order.md), its batches that followed the link, and
  [its proof of wholeness](first-copy.md). That took about 500 lines from the store and `transfer`. The larger steps of write-back for a first copy, worth 8%, went too. What it costs a long load by hash was not measured.
