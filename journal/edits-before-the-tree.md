# Holding edits back from the tree

## The problem

Changing a prolly tree rehashes every node that the change touches. A transaction that sends each statement to the tree
rewrites the same nodes again and again, and a load with random keys in a secondary index rewrites all of that index for
each batch. But edits that are held back must still serve key checks, savepoints, and scans that may not see their own
statement's changes.

## The design

A table's version is an immutable value: for each index, a tree and a few sorted runs of edits. A statement collects its
edits in two flat slices under byte-comparable sort keys, and adds them as one more run when it ends. Runs merge in sizes
that double. A savepoint is a copy of some pointers, and a failed statement is dropped.

Only lookups by primary key, and key checks, look into the runs. Any other read first puts that one index's edits into its
tree, so scans use a plain tree cursor. I thought about a copy-on-write B-tree with a merging cursor, and did not build it:
it would pay for order on every insert, also in indexes that the statement never reads. The price of my choice is that a
transaction which alternates writes with range reads rewrites nodes for each read. Those chunks are dropped at the commit.

When a batch is full it is sorted and applied on another goroutine while the next one fills.

## How big a batch

`BenchmarkTransaction`: a million rows in key order, with random keys in one secondary index, in memory. Single runs on a
machine with a load average of over 300, so the counts of chunks mean more than the times.

| Batch | Rows a statement | Chunks written | Time |
|---|---|---|---|
| 1 MB | all | 98,257 | 6.7 s |
| 8 MB | all | 22,754 | 2.2 s |
| 32 MB | all | 15,429 | 2.3 s |
| 32 MB | 100 | 15,417 | 3.9 s |

Ten thousand statements write no more than one does. 32 MB it is. The waste still grows with the square of a random index's
size; an external sort would cure that, and was not built, since the sorting runs beside the parser and is not the limit at 2 GB.

At 20 GB it is. The benchmark's `CREATE INDEX` on 62.5 million rows ran into the limit of 64 GiB of chunks, some minutes in, for an index
of perhaps 1 GB. Half as many rows passed. The cure that I would build: put each full batch into a tree of its own, and merge those trees with cursors at the end,
which writes the index twice. A unique index would also have to look for rivals in that merge. [Sorting outside memory](sorting-outside-memory.md) later cured it another way.

## Loading

I expected the trees to limit a load. They did not. Of 11.5 s on the statement's goroutine for 200 MB, 4.3 s went to parsing
the file, 2.8 s to our writer, and most of the rest to the engine's insert loop, which makes three contexts for each value.
So the file is now parsed on its own goroutine, and rows that fit go straight to the writer; the engine sees the first row
and those that need a decision, such as duplicates. Keys above the highest one known skip the search. The two loads of
200 MB together went from 12.8 s to 6.1 s, both on a busy machine. The parser is now the limit.

One run at full size, on a node with one primary, at a load average of 130 to 270:

| | Rows | Time |
|---|---|---|
| 1 GB of places, with a secondary index of scattered keys | 6,710,886 | 27.5 s |
| 1 GB of roads | 2,386,092 | 15.5 s |
| one UPDATE of an indexed column | 1,000,000 | 11.2 s |

The node's private memory peaked at 667 MB.
