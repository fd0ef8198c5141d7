# The store in parts

`store.Store` had 115 methods and seven locks, and only comments said which lock guarded which field. It now has 70, of which 42 are its interface.
The flusher, the merger and the collector each have their own lock and fields. Repairs and the account of free disk need only atomic fields. A stage already had its own lock.

| Considered | Why not |
|---|---|
| A lock of its own for the write barrier | A writer must look a chunk up and shade it in one hold, and a pass must check what is shaded and publish the hiding state in one hold. Both would still need `Store.mu`, so the barrier borrows that |
| A package for each part | All of them read the catalog and the state, which would have to be exported |
| Interfaces in place of `*store.Store` in replication | `transfer` calls 23 of its methods and `follower` 20, and they get views, stages and leases back. There is one implementation, and the simulator runs it on a disk in memory. An interface would repeat half of the store's methods |
| Deleting the crawl, its filter of repeats, the resumable stage and the admission on several cores, now that [a copy is a replay](a-copy-is-a-replay.md) | Dolt's pushes and mirrors still go through the crawl, as does every broken stream, and a saved stage is part of the stored format. What the filter and the several cores are still worth was not measured |

Three loops now use package `parallel`. One has a cost: a stage that moves to disk used to start its own goroutines to compress up to 4 MB. If its puts hold all of the shared helpers, as they can
on few cores, it now compresses alone. That was not measured.

The store did not shrink. Without its tests it went from 8,488 to 8,576 lines: 24 fewer of code and blank lines, and 112 more of comments.

## Corner cases

### From memory to disk

| Step | When | What it does |
|---|---|---|
| Apply | At once | Checks the entry and the chunks' children, and shows them from memory |
| Flush | After the sync interval, or at 3 MB | Encodes the chunks on up to four cores, syncs them to a pack, and then the entries to the log. They are now durable |
| Checkpoint | After 32,768 chunks, 16,384 changed refs or 16 MB of log | Writes an index run, a refs run and the manifest |
| Merge | When a run is no bigger than the three or more after it | Joins them, so their number grows with the logarithm of the data. It joins their packs of under 64 MB by the same rule. Merges run side by side if each is at most a quarter the size of the one before |

Apply waits while 32 MB is unflushed, though a small step never waits for just one big one. The latest versions of edited chunks stay in
memory after their flush, within a quarter of `cache_size` and 48 MB. A start reads the manifest and replays the log beyond it. It also reads the refs,
into a table of 6 bytes each. An idle store runs no timer.

### Stages, spools, crawls and seeds

A **stage** holds chunks that may arrive in any order and do not count as present. Beyond 4 MB, and 48 MB
more that all stages share, it moves to packs and an
index of its own. To **admit** a stage, the store checks that it has every chunk under the stage's roots, and adds those
files in one checkpoint.

A **spool** holds a [shipment](../docs/internals/replication.md#moving-a-change) as it arrives. Past the first 2 MB of a commit it writes
to pack files, since the stream has whole chunks in the form of pack records. The stage then adopts those files, so a
node that receives an import writes it once. The node that makes a shipment also writes it to a scratch file, which
has no name and is never synced.

A **crawl** fills a stage by hash. It asks for chunks from the roots down, accepts no others, and stops wherever the
store or the stage already has one. So only the admission can tell whether the stage is complete. A
crawl's memory grows with its roots and with the depth and fan-out of the graph, not with the number of chunks.

The stage of a gap, of a voter's snapshot or of a big commit in a [copy](../docs/internals/replication.md#copies) is **saved** every 30 s,
and when its link fails or its node stops. So is that of each shipment on a follower, whose rest is then loaded by hash
once its entry has come. The manifest names those files apart from the data. The next crawl, from any
upstream and at any position, starts with them. It walks their inner nodes, usually twice, to find what is missing and
what is no longer wanted. A saved stage is dropped after a fault of the node's own disk, and by the next collection once
the node is whole without it.

A **seed** hard-links every file into a new directory, or copies it on another filesystem. Merges leave the seeded packs
and index as they are, and so do routine passes until much of that data has died. A relay seeded from a replica drops
the log, whose old chunks it lacks.
