# The editor keeps its edits

**Problem.** The origin made new nodes from old ones and its edits, forgot how, and then compared both trees to write the patch.
Packing was 1.8 s of the 8.0 that a lone voter spent on 450 changesets, and 7 ms of the 32 that an edit of 1,750 rows took on 32 cores.
[Two](trees-and-patches-at-the-origin.md) [earlier](the-serial-path-at-the-origin.md) entries had left it so.

## The design

The editor and the merger give each node a **lineage**: which runs of its entries came from which old node. It travels with the chunk into
the stage. The packer turns runs into steps, and finds the new children of an inner node between its runs.

| Option | Judgement |
|---|---|
| The editor writes finished scripts | Not built. It cannot know which nodes are final, nor which a receiver has. Parts are spliced, a transaction may build twice, and the head may move |
| The editor resolves its lineages through its own earlier nodes | Not built. It would mend splices, and not the other two |
| **The packer resolves them** | Chosen. One rule serves all three |

- A source counts only once it is found among the children of its parent's sources, so the old target reaches it.
- A source that is not found, but is new and has a lineage, is replaced by the runs that it came from, for up to six generations.
- Any other node is compared as before. These are roots, the nodes of pushes, forwarded transactions and imports, and those that both sides of a replay changed.
  So the comparing stays, and nothing could be deleted.
- A lineage is never trusted. The walk compares the children that it passes over, and each script is still run. `TestAWrongLineageCostsOnlyBytes` spoils them at random.

An old test found my one fault. A merge that goes row by row uses the editor, whose lineage calls the other side's rows new, so it sent them
again: three times the bytes. Such a node is now compared.

## What it gained

**Far less than the 2.5 ms in 3.4 that had been estimated.** Lineages save about a sixth of packing's CPU, not three quarters.

| | Comparing | Lineages |
|---|--:|--:|
| Packing 3,000 scattered rows on one busy core, ms, three runs (`BenchmarkScatteredRows`) | 54, 59, 65 | 45, 52, 53 |
| Packing one row, µs | 70, 86, 94 | 64, 70, 76 |
| Bytes of random edits; of merges, in the property test | 47,316; 19,245 | 46,408; 17,045 |
| On 32 cores, for edits of about 1,750 rows: the scripts, ms, three alternating runs | 3.0, 3.0, 3.3 | 2.2, 2.9, 3.5 |
| The walk | 2.2, 2.2, 2.3 | 2.5, 2.7, 2.8 |
| Packing a merge | 1.01, 1.07, 1.08 | 0.86, 0.91, 0.95 |

The runs on 32 cores also had [trees built ahead](trees-built-ahead.md), which lengthen lineages. The walk got slower there. I had taken
traced nodes to be too quick to share among cores, but each is several reads of memory that another core wrote. They are now shared as before, and each
new node that a lineage passes is looked up once. In three later pairs of runs the walk took 1.7, 2.2 and 2.3 against 1.9, 2.0 and 2.2, and all of packing 5.4, 6.3 and 7.1
against 5.7, 6.6 and 7.0. **So on 32 cores no gain in time shows for edits.**

In a run of 600 changesets, 89% of all chunks had a lineage. The rest were commits, tables, roots and the like. Of 12,758 inner nodes that had one, 46 had to be paired after all.

This is what is left of packing scattered rows, by the profile:

| Share | |
|--:|---|
| 30% | the deltas in which the store keeps the nodes. They are made here, since the scripts know where each run lies |
| 14% | running each script, as the proof that other voters can |
| 12% | fetching the old and the new node from memory again |
| 12% | writing the steps |
| 9% | the walk |
| 9% | listing, compressing and reading back |

The deltas could wait until the entry has been sent, for about 1 ms of a big edit. But the claim of room on the disk counts their bytes first.

**Cost.** A run takes 28 bytes until its transaction ends, which came to 0.8% of all that a voter allocated. A commit of one row took 2.70 to 2.78 ms
against 2.58 to 2.78.

## Written nodes in the cache

They had a part of their own, of 48 MiB, so that versions which are soon replaced would not fill the rest. A hundred changesets fill that,
and the next edits and merges then read them back from the store, as deltas. One run each of 1,350 changesets in 15 s, at a lone voter with a cache of 1 GiB, on five cores of a busy machine:

| Written nodes get | CPU to load nodes, s of about 29 | Memory at the end, MB |
|---|--:|--:|
| 48 MiB | 1.81 | 1,590 |
| Half of the nodes' cache, which a replica would never use | 1.38 | 1,861 |
| **No part of their own** | 0.82 | 1,855 |

That is 0.7 ms for a changeset, and less code. A voter now fills its `cache_size` sooner. Dead versions leave at the clock's first pass, and bulk edits still
stay out. What they cost a voter's readers when the cache is smaller than the data was not measured. The two trials that lost were edits of one line, and were not committed.

## Encoders

Compressing and checking one frame takes 0.4 ms in a loop, yet the frames of a big edit took 1.2 to 1.5 side by side. A pool gave each processor its own encoder, so most were cold.
With one stack of them it is 1.1 to 1.4, which is within the noise. Frames of 16 KiB in place of 48 would save 0.18 ms, and cost 3% more bytes, or 0.11 ms. They stay.
