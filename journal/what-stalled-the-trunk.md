# What stalled the trunk

**The problem.** At 350 changesets a second [the trunk's turn](a-short-turn-on-a-busy-trunk.md) was a fifth busy, yet the p99 was 220 and 327 ms. Offered 500 to 1,000, the origin did 390 to 470.
The guess was that merges and replays build too much again. **They build about a fifth more nodes than are kept. The tail came from two kinds of stall.**

**Method.** Throw-away timers and counters stood around each stage of a commit. Runs on 32 cores had three voters, a relay and a replica. The others had one voter on five cores
of a busy machine, where equal runs differ by a tenth or more in CPU. So the counts are firm, and the times are not.

```sh
relaychain-check bench --system relaychain --scenario changesets --branches 10 --features 1000000 --changes 0/s \
  --queries 0 --relays 1 --replicas 1 --warmup 1s --commits 350/s --duration 15s --json
```

| On 32 cores, before | 350 a second, for 20 s | 700 offered, for 6 s |
|---|---|---|
| Commits that left the chain | 15, of 91 ms each | 1 and 6 |
| Commits that held the trunk's turn through a round | 1 | 17 of 218 ms each, and 7 of 381, with their waits |
| A turn of a few rows; of more; of a merge, ms | 1.2; 2.1; 1.9 | 2; 5; 9 |
| The longest wait for the commit before, ms | 341 | 203 |

## Trees of different heights

The earlier page blamed the length of a merge's record. In these runs it was the list of old chunks that the merge names, which had up to 14,798 addresses where 4,096 may be.

The packer pairs the children of a new chunk with those of the chunk that it replaces, so it goes by depth. A root that is nearly full splits and joins again as rows are added, and then the two
sides of a merge differ in height. Each inner node was paired with one of another level, so all its children seemed new. [Lineages](the-editor-keeps-its-edits.md) did not help, since a source
counts only if it is found under the parent's sources. A table of a million rows is at such a size, and every table passes through one.

| Changes, added one by one. 3,000 changesets with 196 merges | Commits that left the chain | A merge's list at most | A merge's patch: mean; at most, kB |
|---|--:|--:|---|
| Before | 2 | 14,798 | 21.6; 497 |
| A source is also sought one level up and down | 1 | 11,032 | 18.4; 377 |
| A lineage that is partly out of date, as after a replay, still gives the sources that are found | 0 | 1,726 | 14.5; 77 |
| That is done for each side by itself, and only nodes of the right level are searched | 0 | 467 | 13.8; 73 |

A node's new children are now found by their addresses, where they were found by the node's own lineage. That is less code, and serves roots and replayed nodes too.

In longer runs, of 4,400 changesets, one edit still named 12,378 chunks, and a merge 1,780. In the merge a high node had joined its neighbour, and lacked that as a source, so neighbours are searched too.
One run then gave at most 215 and 678. No test makes that case by itself.

It costs 20 bytes for each source under a root that has just split, since that root is no source of the patch. `TestAMergeOfTreesOfDifferentHeightsSendsNoRowAgain` gives 2.5 to 4.3 kB, where it gave 19.7.
Pairing by level would need no such search, but a table's root lies inside the table's chunk, and the packer cannot open it.

## A late check

The check against rivals gave up after 25 ms in the turn, and its transaction then held the turn through a round. On busy cores a check is late without being long, so each stall made the next more likely.
Now a check that only compares known keys never gives up. One that must read trees passes the turn, goes on outside, and queues again; only after four tries does it hold the turn.
A merge also lists its keys beforehand if its branch has moved meanwhile, where it did so only behind other writers.

In a run that overloaded five cores, 20 checks were late, and 3 transactions held the turn.

## Less work

| Change | Its own gain | Its cost |
|---|---|---|
| **A part has at least 16 nodes to write.** A merge was cut at each inner node that both sides had changed, though a replay has mostly nothing under those | With parts as on 32 idle cores, 322,000 nodes were written in place of 370,000. One small merge wrote 16 in place of 60, of which 13 are kept | Edits of 32 to 500 rows use fewer cores |
| **A written node enters the cache as used.** The clock's hand could meet it next, before the next edit or the merge of its branch | 157,000 nodes were read back in place of 242,000, which is 0.2 ms for a changeset | A simulated reader of ten times the cache's size missed 6% more with a write for ten reads, and 11% with one for each. Only voters write so |
| The roots of indexes and of histories enter the cache when they are written | 5 reads for a changeset, most of them in the turn | |
| Nodes are laid out without the FlatBuffers builder | 1.4 µs for a leaf in place of 1.6. I had expected half, but the time goes into touching new memory | 130 lines, which a property test holds to the builder's bytes |
| Runs of equal entries are compared as whole columns | not measured by itself; the old loop was 2% of the CPU | |

All together, in three alternating pairs at 220 a second on five cores:

| | Before | After |
|---|---|---|
| CPU for a changeset, ms | 11.4, 12.2, 10.8 | 10.9, 11.4, 10.3 |
| p99 to confirm, ms | 91, 133, 54 | 67, 62, 70 |

## What lost

Neither was committed, as each was one line.

- Marking a leaf as unused once a patch has replaced it saved a seventh of the remaining reads, by a side effect in a getter.
- Dropping such a leaf at once caused more reads than it saved, though in a run that fell behind. Merges and open transactions still want it.

## What is left

**The target of 5 ms is missed by far.** A changeset keeps about 120 nodes of 4 kB, since Dolt's format gives each commit its own path to every changed leaf. Each is built, hashed, described in a patch, proved,
and stored as a delta, for 60 to 70 µs in all. The profile is flat, and its largest entries are waits for memory.

- A transaction whose edits of over 1 MiB are already in trees still holds its turn through a round. That is one changeset in 2,600.
- Single inner nodes still lack a source, about one in fifty commits. Each then names up to 150 old chunks.
- A link is still packed after its turn, for up to 80 ms, and those behind it wait.
