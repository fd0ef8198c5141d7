# Show first, and store later

**Problem.** A thousand scattered rows are a [patch](a-patch-of-the-tree.md) of 35 kB, and 2,900 chunks of 13 MB. Each hop made, hashed
and checked them all before it showed the entry or passed it on. A trace on an idle machine with 32 cores, in ms from the proposal:

| Raft has committed | The origin shows it | The relay | The replica |
|--:|--:|--:|--:|
| 1.5 | 4.7 | 35 | 60 |

A relay under a voter that was not the origin paid a third time. Entries apply in order, so one row on another branch waited too.

## The roofline

The Raft round takes 1.4 ms, and two hops with 41 kB take 0.7. A reader of one row needs six chunks, or 0.1 ms, after 0.8 ms to
decompress and parse the patch. So the floor is **3 ms**, and the budget was 6.

A node that makes everything first cannot get there. Reading, building and hashing a chunk takes at least 10 µs, mostly in waiting for
memory, which is 30 ms of CPU on each node. And a burst does not get the idle cores: twelve goroutines took 22 ms.

## The options

Cells are median ms from the writer's answer until the replica gives the last row, and then until it has given all rows. They are single
runs of 13 changes on the idle machine, behind three voters and a relay. All rows are of one build with switches, whose background waited 3 ms.

| | 1,000 rows | 200 rows | 1,000 rows, `cpus = 2` | 200 rows, `cpus = 2` |
|---|---|---|---|---|
| One hop after another | 52; 66 | 22; 25 | | |
| Forward at once, and make all on twelve cores before the first read (853914ee) | 33; 47 | 12; 16 | 57; 77 | 16; 19 |
| **Forward and show at once, and make what is read** (6c835bd1) | **5.1; 39** | **4.6; 12** | **7.9; 48** | **3.9; 16** |

Showing first wins even with all rows read back, and on two cores. It needs **signposts**, the addresses of some new nodes, since a parent
cannot be made without those of its children. They add a fifth to that patch, and a third to one of 200 rows. On real edits they were within
the noise of 2%. They are chosen by the chunks that they spare and not by level, so a patch of dense edits has few.

| Where the unmade chunks live | |
|---|---|
| In a gap, with reads going through | Voters have no gaps. Routes would flap to "lacking", seeds would be refused, and a power loss would leave chunks to fetch. Not built |
| In a layer of shown entries above the store | Each reader of refs, notes and the log would have to choose its layer. Not built |
| In a later step of the store | A power loss may keep the entry's step without it. Not built |
| **In the entry's own step, for which the flush waits** | The disk's formats and invariants are unchanged, and so are the senders |

The price is that a failure comes after the entry has shown. A follower then opens a gap. A voter may not, so it repairs the bases, fetches the
rest, and takes no step meanwhile. It shows first only what it has leased, so that takes damage.

## What each change gained

Figures marked † are rough, from five cores of a busy machine.

| Change | Its own gain, for 1,000 rows |
|---|---|
| Showing first on followers and other voters | the table above |
| The origin checks its chunks afterwards too | confirmed at 1.3 ms, not 4.7 |
| The background waits 3 ms, and takes six cores and not twelve | the last row after 5.1 ms, not 18. The reader had waited for a core |
| It waits 20 ms and takes one core, until readers want more, and then goes ahead of them | all rows after 30 ms, not 39. Voters and relays leave the cores to the replica |
| Signposts for two chunks in place of three, and batches of 24 | the first read takes about 1.4 ms, not 2.0 † |
| The stored delta follows the script's runs, and searches nothing | unpacking 28 ms, not 39 † (`BenchmarkScatteredRows`). Deltas are 2% longer |
| The latest versions stay in memory after the flush | a replica's CPU 116 ms, not 127, for 30 to 125 MB more with the default cache. Reading back gained nothing. A small cache therefore gives it only a 32nd |
| SHA-512 in four lanes of AVX2 | about 1,050 MB/s, not 600 †. Hashing was a quarter of a replica's CPU on the idle machine, and 6% with AVX-512 |
| A record may unpack to 48 MiB, not 19, and still takes the queue | 1,400 rows are confirmed in 49 ms, not 245, and 2,000 in 62, not 322 †. A replica with a cache of 16 MiB had 129 MB just after commits of 3,000 rows, not 68, and some seconds later 58, not 55 |

## Figures

Three runs of 8e8b32f0, with a trace compiled in, on the idle machine. It has AVX2 and no AVX-512. Cells are medians in ms. The totals include other
work on the origin, which is now nine tenths of them.

| | 1,000 rows | 200 rows |
|---|---|---|
| From the proposal until the replica shows it | 2.5, 2.4, 2.4 | 2.3, 1.9, 2.2 |
| Until its first reader has the leaf | 5.8, 5.1, 5.2 | 4.9, 3.8, 4.9 |
| From submitting until readable | 53, 52, 46 | 27, 21, 20 |
| The same on PostgreSQL 18 | 31, 32, 32 | 11, 11, 7.7 |
| From submitting until all rows are read; on PostgreSQL | 83, 77, 67; 42, 42, 41 | |
| A replica's CPU; that over PostgreSQL's | 90, 100, 75; 4.9, 7.7, 7.2 | |

## What failed

- Huge pages for the heap: 86 ms of CPU against 76 †.
- Warming the CPU's cache for the flush's look-ups, for the literals of a composed delta, and for cached sources: 77 ms against 78 †.
- A voter first mended an opening from all that its bundle gave. One wrong bit gave a chunk with a child that no node has, and it tried for
  ever. The test of wrong bits found that.

## What is left

- **A replica's CPU misses its target of about 55 ms.** It fell from 114 to between 76 and 88 †: reading bases 14, building 12, deltas 8, hashing
  6, checking 3, and the flush 27. Most of that is cache misses. Making each leaf in scratch memory, composing its stored delta there and keeping
  only that would take an estimated 56, and far less memory. Every reader of unflushed chunks would then have to rebuild them.
- A patch of over 256 KiB is still a shipment, which each node stages whole. An upsert of 4,000 scattered rows takes 490 ms †, and an `UPDATE`
  of as many 105.
- Reading 1,000 rows back takes 30 ms, of which 13 remain when all chunks are made.

## Corner cases

### Who makes the chunks

| Who | Does |
|---|---|
| The store | makes, hashes and checks all chunks but [scripts](../docs/internals/storage.md#scripts) in the background. It begins after 20 ms on one core, or at once on up to twelve when readers want many, a flush waits, or 16 bundles or 8 MB have piled up |
| A reader | makes only the chunks near its path, unless the store has. The bundle's **signposts** give the addresses of some new nodes, so a parent can be made without them. No chunk is read before it is hashed |
| A flush | waits for the bundles before it. So the disk never has an entry without its chunks |

A bundle can fail to open, if it needs a chunk that is damaged or was pruned. On a follower it then becomes a gap. A voter
repairs or fetches what it lacks, and applies nothing more until it has. Queries that had begun ask other nodes too.
