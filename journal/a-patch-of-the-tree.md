# A patch of the tree

**Problem.** On [the benchmark of real edits](a-benchmark-of-real-edits.md) a commit took 22 times its deflated content on a
link, and 13 times after [scattered rows](scattered-rows.md). A delta for each chunk pays four times: for the address of its
base, for its own address in its parent, for every offset that an entry shifts, and for what a split or a join brings from a
second node. The bytes also made shipments of edits that say little.

All times here are rough: five nodes and the load shared three cores of a busy machine.

## The roofline

A deleted entry needs a place in each level that it does not share with another edit: 2 or 3 bytes a tree. A new row needs its
bytes, and again those that its indexes have in another form, such as a spatial cell. Without the schema, that puts the floor at
an estimated twice the content. Every node must still make, hash and store 3,300 chunks for 1,000 scattered rows, which
[the earlier entry](scattered-rows.md#the-roofline) puts at 33 ms of CPU for a replica.

## The options

| Way | For | Against | |
|---|---|---|---|
| A delta for each chunk, paired by keys | each chunk stands alone, and is stored as it comes | 13 times the content | built: 4e2ee779 |
| The edits of rows | the fewest bytes | every node needs the schema and the collations, and runs the editor. Pushes and mirrors have no such edits | not built |
| Deltas with a step that shifts offsets | knows nothing of nodes | an estimated 40 bytes a leaf for its lengths and counts | not built |
| The editor writes the patch | no comparison | its old nodes are often those of an earlier statement, or of a head that has moved. Merges, pushes and copies need the walk anyway | not built |
| **A walk compares entries** | one way for every commit; keys are compared only for equality | a chunk needs its new children first | chosen: c0d2eee1 |

Each script is run as it is written, and a node that does not come out byte for byte travels as bytes. So the patch need not
know every layout that Dolt may write.

## What each change gained

| | ffce4715 | Scattered rows, 4e2ee779 | The patch, 61e04708 |
|---|--:|--:|--:|
| kB for a real edit, whose content is 2.24 | 49.3 | 28.9 | **7.0** |
| Cores meanwhile: three voters; the replica | 0.67; 0.37 | 0.57; 0.34 | 0.48; 0.23 |
| MB meanwhile: the largest voter; the replica | 691; 212 | 593; 195 | 444; 194 |
| A replica's CPU for 1,000 scattered rows, ms | 147 | 153 | **84** |
| The same on all five nodes | 969 | 977 | 551 |

These are single runs, and other work came between the commits. The next table has the patch alone, in runs that alternate with
its parent. Cells are medians in ms, until confirmed and until readable behind a relay.

| | b6cd309b | 61e04708 |
|---|---|---|
| 1,000 scattered rows | 228, 210; 229, 212 | 87, 94; 194, 206 |
| 200 scattered rows | 34, 31; 51, 49 | 35, 34; **74, 65** |
| One row | 1.5 to 1.9; 1.9 to 2.5 | **2.0 to 2.7; 2.7 to 3.7** |

**So where bytes are free, small commits became slower.** A receiver now builds each node from entries, and then compares it with
its source to get the delta that it stores. In one pair of profiles that was 50 µs more for one row on a replica, and 8% more CPU on
the leader and the replica together, at 3.3 ms against 3.0. The rest of the difference above is not explained.

On one tree of 100,000 rows, 200 scattered deletes take 1.6 kB, 1,000 scattered updates 4.8 kB, and a deleted range of 15,000 rows
341 bytes. `BenchmarkScatteredRows` took 11 µs a chunk to pack and 18 to unpack, at c0d2eee1.

The origin used to unpack its own bundle, to be sure of it. Now it reads the patch back and compares scripts and sources, with no
reads and no hashing (37686d38). That gain was not measured by itself.

## What went wrong

- Parts of a shipment were cut by their unpacked size alone, so 400 kB of new content crossed each hop as one part. The simulator
  caught it. A part now ends by the ratio of the patch before it.
- Records became a tenth smaller, and a test of a paused relay failed. I blamed sources that a script did not use, and dropped them,
  which was worth doing but was not the cause. The same size failed without the patch: a link's window began afresh on a second
  subscription.
- Voters claimed room on their disks by a bundle's length, which may now be a fiftieth of what is stored.

## What is left

3.1 times the content misses the target of 3, and 84 ms that of 54. The first three of these have [since been built](show-first.md):

- **Write the stored delta from the script.** The comparison is a quarter of unpacking.
- **Keep the old inner nodes decoded,** and let the packer find its sources in the cache of nodes.
- **Show first, and store later.** A follower cannot make a patch's root without all under it, so it cannot rebuild just the path
  that a query reads. The patch would have to name the new nodes of level 1, at 20 bytes each. A read would then make one of
  those with its leaves, and check it against that address. That costs about 2 kB for 1,000 rows among a million, and 20 bytes
  for each row and index in a huge table.
- Stronger compression, and compression of patches under 640 bytes.
