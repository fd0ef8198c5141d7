# A thousand scattered rows

*The figures are from [the unreleased work](unreleased/README.md), whose commits are not in the history. 4e2ee779 took from it the
lanes, the pairing by keys, the quicker deltas and their composing, the editor's changes, and stages that borrow memory. It left out
the reading ahead for merges and updates, the packer's use of the cache, and stages that keep deltas.
[A patch of the tree](a-patch-of-the-tree.md) has since replaced deltas on the wire, and has the newer figures.*

**Problem.** An update of 1,000 scattered rows, in a table of a million with an index on a changed column, took eight times
as long as on PostgreSQL to be readable on a replica. It rewrites 1,000 leaves of rows, 2,000 of the index's 5,000, and
nearly every inner node: about 3,300 chunks and 14 MB, to say 0.15 MB. Each of five nodes must make, hash and store them.

## The roofline

The machine is an AMD EPYC with AVX-512, shared with other work. All CPU figures are from `perf`, in ms a commit, with
3 voters, a relay and a replica on six cores. A leaf that is not cached costs 5 µs to read from a pack, or twice that as
a delta. SHA-512 takes 2 ns a byte under load, or 0.4 in eight lanes.

| Stage | Least CPU, estimated | After the first step | Now | Runs on |
|---|--:|--:|--:|---|
| Parse, plan, find and change the rows | 8 | 30 | 31, of which 17 on one core | the origin |
| Edit the trees, and hash | 15 | 120 | 87 | the origin, all cores |
| Pair bases and make deltas | 3 | 90 | 43 | the origin, all cores behind one walk |
| Read bases, apply deltas, hash | 25 | 37 | 30 | four nodes, all cores |
| Check that the children are present, and stage | 3 | 85 | 8 | five nodes, one core each |
| Write the deltas to disk | 5 | 55, once they were kept | 22 | five nodes, after the change shows |

So a design in which every node has every chunk needs about 165 ms of CPU here: 28 ms on six cores, and some 15 ms on
many. The five nodes together took 1,100 ms after the first step, and now take 620. On six cores that sum, and not any
one path, sets the time. PostgreSQL changes pages in place, and hashes nothing.

## What each change gained

| Change | Its own gain |
|---|---|
| A new node is paired with the old one that had its last key (`chunk.Format.Keys`), and near a split or a join with the most similar neighbour | Twelve rounds of 200 inserts on real trees: 54 to 94 kB, against 59 to 368 by place alone. Pairing by place loses step at the first split among nodes that all changed, and then every leaf below goes whole |
| A delta follows the runs of its base, and indexes a seventh of it only when it loses them. The format is still S2's | 5.7 µs a leaf against 47.5 (`BenchmarkDiff`). S2 still takes a chunk of which over an eighth is new |
| SHA-512 in eight lanes, generated by `avo` | 2,280 MB/s against 505 (`BenchmarkSum`). The editor holds 64 nodes back to fill the lanes, which it can because no boundary depends on an address |
| Shared children are dropped from the check wherever they lie, and not only at the ends of a node | about 40,000 look-ups fewer on each node: 8 ms |
| The leaves of an `UPDATE`'s keys are read on idle cores | the statement, from 32 ms to 20 |
| The editor leaves its nodes in the cache, and the packer finds its bases there | the origin reads each base once, not twice |
| A transaction with few edits takes the branch's queue, however much they rewrite | the other voters unpack while it goes to their disks, and not before: a round of the group takes 4 ms, and not 30 |
| A flush composes the stored delta from two deltas (`chunk.Compose`) | 55 ms to 22 on every node. It had read the whole base and compared again |
| Which children an edit adds is worked out during unpacking, and its base is then dropped | the store's lock is held 3 ms, not 9, and a voter allocates 14 MB less |
| A bound decides most boundaries of nodes without `expm1` | about 5 ms of the editor's CPU |
| A big merge leaves out what the merged branch has | from the proposal to the replica, 36 ms in place of 62 |

The CPU figures are single profiles, and the machine was busy. The stage that stays in memory, and packing only once, belong to the path of shipments, and came at the same time.

## Figures

Alternating runs on six cores of a busy machine. Each is the median of five rounds, in ms from the first statement to the
right answer on the replica. All answers were checked. The new build is ed8b9d7.

```sh
relaychain-check bench --scenario changesets --rows 1000 --relays 1 --replicas 1 --data 320MB --branches 10 \
  --changes 0/s --queries 0 --warmup 0s --duration 3750ms --commits 4/s --writers 1    # with --binary or --system
```

| | 9cc68fa | Now | Ratio | PostgreSQL |
|---|---|---|--:|---|
| 1,000 rows in one statement | 402, 350, 408 | 164, 143, 170 | 0.41 | 48, 47, 54 |
| 1,000 rows, a statement each | 885, 868, 938 | 671, 627, 697 | 0.74 | 236, 256, 246 |
| 1,000 rows on each side, merged | 417, 355, 392 | 119, 104, 125 | 0.30 | none |
| 200 rows in one statement | 157, 136, 140 | 59, 63, 50 | 0.40 | 17, 17, 14 |
| 200 rows, a statement each | 275, 238, 231 | 172, 157, 141 | 0.63 | 59, 58, 54 |
| 200 rows on each side, merged | 154, 136, 145 | 39, 39, 37 | 0.26 | none |
| The worst 1,000 rows on a link, in MB | 3.45, 2.07, 1.91 | 0.54, 0.51, 0.50 | | |

The merges and the bytes meet their targets of 0.3 and 0.8 MB. **The updates miss 0.3, and PostgreSQL is still three
times as quick.** A typical commit of 1,000 rows spends 18 ms in its statement, 35 in the editor, 13 in packing, and 35
to 60 while four nodes unpack it on the same six cores, beside the first flushes. With a machine for each node that last
stage should take about 10, which was not measured. What is left to gain is mostly reading: two records and a
decompression for each base, on every node.

## The second profile

At 3e48071, in ms of CPU on all five nodes for one round: the two updates and their merge. The machine was busy.

| Stage | CPU | Most of it |
|---|--:|---|
| Unpack, on four nodes | 550 | reading bases 260, applying deltas 105, hashing 70. Over half of applying is faults on fresh pages |
| Parse, bind, plan and run the statements | 410 | the 1,000 single ones: parsing 119, binding 67, planning 55, building iterators 58 |
| Flush | 360 | `Compose` 95, finding the stored base 89, looking for a second copy 42 |
| Edit the trees | 310 | encoding, hashing and staging nodes 130, reading them 70 |
| Go's scheduler and collector | 380 | |
| Pack | 135 | `Diff` 57 |
| All else | 525 | checking children, links, Raft and the merge |

No function has a twentieth of it, so the statements were the one part that a design could remove: [an update by
key](direct-updates.md) needs no plan if its values are constants. This scenario has the server compute its values, so
**its figures are as above**. To reach 0.3 in one statement, nodes would have to keep the bases in memory, or share no cores.

## On a replica's disk

Growth of the replica's packs and log, sampled during `--scenario assignments --commits 1/s --duration 60s`. The first commit of 1,000 rows adds 0.6 MB. That
rises as deltas grow and bases are renewed, and from the twentieth on it is 1.4 to 1.7. The index adds about 0.1. One sample of 58 had 2.2 MB, early on among
others of 1.0 and 1.2, and is probably two commits. So the target of 2 MB is met, where 9cc68fa took 12.

## What was not built

**The editor emits the deltas.** That was the plan, and the keys made it unnecessary. A base must be reachable from the
ref's old target, or a voter could not apply a chained write. The editor's base often is not: it may be a node of an
earlier statement, of a part before the splice, of the head before a replay, or of the other side of a merge. So the walk
would have to check every hint, and would still be needed for pushes, mirrors and copies, which have no editor. The key
in the parent says the same for all of them. What the editor would still save is the comparison itself: 20 ms of the
origin's CPU, on all cores, or about 3% of the whole.

**Sending the row edits.** They would be 0.15 MB in place of about 0.5, or 28 ms less on a link of 100 Mbit/s. But each node
would run the editor, which costs twice what unpacking does, since it searches, compares keys and draws boundaries. It
would also need the table's schema and collations to order keys, so a relay of another release could stop at a commit.
And the store keeps deltas, which each node would then have to make for itself. Bytes are not what is slow here.

## What failed

- Twice as many parts as cores, to even out the editor's work. Each seam rewrites a path of nodes, and a table that was
  settled many times wrote over six times its chunks, which a test refuses.
- Skipping S2 where eight samples of a chunk are not in its base. It would save 1.5 ms on 400 kB of appended rows, but lost
  2 of 60 real deltas.
- I expected hashing to be the limit. After the lanes it is 3 to 6 ms a node, and reading the bases is three times that.
