# Prefetching by dry runs

## The problem

On a node that lacks data, any loop that read one chunk for each item waited a round trip for each. The storm found it in lists of branches, where it
broke the promise of availability. Scans, key lists, joins, blobs, diffs and the log each had read-ahead of their own, and all other loops had none.

To find them all, `TestNoColdWalkWaitsForEachItem` asks over 40 queries of a node with no chunks, with 30 and with 300 of everything, and counts round trips.

## Options

These were weighed by reading, and only the last was built.

| | Why not |
|---|---|
| The upstream walks and streams | Replication knows a chunk only by its children. It could send "all under this root to depth 4", but one row's history needs one path of each tree, and the rest is the whole table. To choose the path, a relay would have to know keys, schemas and collations, and do its replicas' work. It does save the round trips that remain here |
| A goroutine for each item, with their reads joined into batches | Lookup joins did this. But a transaction, a table's coder and a diff are each for one goroutine, so every loop would need its own copies, and thousands of stacks |
| Read-ahead written for each loop | It repeats what the loop reads, in other words, and is silently wrong once the loop changes |
| **Run the loop's own reads in a dry run** | Taken |

In a dry run a missing chunk is noted and the read fails at once. After all items of a window have been tried, the noted chunks are fetched together, and
the unfinished items are tried again. A loop passes the function that it calls anyway, so it cannot drift, and loops nest: 100 databases of 50 tables
share the same few rounds. It needs no new message, so it works with any upstream.

The price is CPU. An item is run once for each link of its chain, and once more in earnest. That starts only after a view has waited for an upstream.

## Results

`go test -tags gms_pure_go ./test/operations -run none -bench ColdWalks -benchtime 1x`: a replica with `keep = []`, restarted with an empty cache for each
query, behind a proxy of 80 ms and 100 Mbit/s that loses nothing. Each answer is compared with the primary's. The machine had 32 cores at a load of 30 to 90.

| Seconds | 5677a85 | Now, the range of three runs |
|---|--:|--:|
| Names and hashes of branches | 16.5 for 200 | 0.22 to 0.23 for 40,000 |
| Messages of branches | 16.4 for 200 | 1.81 to 1.84 for 40,000 |
| 200 tags | 16.5 | 0.33 |
| One table's columns, beside 100 databases and 200 tables | 41.5 | 0.53 to 0.54 |
| `SHOW TABLE STATUS` of 200 tables | 33.0 | 0.51 to 0.52 |
| A row at `main~300` | 24.9 | 1.07 |
| One row's history over 300 commits | 53.0 | 1.44 to 1.45 |
| Its blame | 124.5 | 1.61 |
| `dolt_diff` over those commits | not run | 1.93 to 1.94 |
| A correlated subquery of 300 keys | 25.8 | 1.43 to 1.46 |
| The rows of 100 changes in the feed | 5 changes in a page | 1.25 to 1.26 |

The old release had one run, with 200 branches, since 40,000 would have taken 55 minutes for each list.

## What decided the details

- **Windows.** With a first window of 64 items that grew eightfold, one row's history over 600 commits took 26 round trips, and its diffs 32. With 128 and
  sixteenfold they take 22 and 27. A window costs its whole depth in round trips, so few large ones win, and a `LIMIT 1` may fetch 128 items for nothing.
- **A bound for the window, not for the round.** A bound on each round lets a deep window fetch many times what memory holds. A bound on the sum can stop
  every item half way. So each item's chunks are counted across rounds, and the window is cut after the items that fit in 8,192.
- **Both sides of a diff are opened before either error is looked at.** Otherwise a dry run finds them in two rounds.
- **A diff goes down both trees a level at a time.** The old code took the children of one pair of nodes, so a sparse diff of a big table still paid a round trip for each row.
- **A diff of a range ends at the range.** Blame took 2.6 s where history took 1.4, and I guessed at the windows. A trace of each round trip showed otherwise: the diff
  went on past its range until it met a leaf, so it read each commit's changed leaf, one side at a time. It did so on whole nodes too.
- **Ancestors come from the closure.** A commit names only its parents, which is one long chain that no dry run can shorten.

## What it does not cover

- A scan keeps its own [read-ahead](reading-ahead.md). A dry run waits for each window, and would leave a fast link idle between them.
- A correlated subquery has no list of items to run ahead in, so it reads around its misses. The first rule, in 43c723d, fetched the siblings of a node after eight waits
  under one parent, and then after four, two and one. It took 2.8 s for the subquery above. The present rule fetches a whole tree, or all the leaves of one parent,
  once the waits have cost as much as that would, and takes 1.4 s. It is bounded by 8,192 leaves, so scattered keys in a table of gigabytes still cost a round trip each.
- A walk grows by its depth in round trips for each 8,192 chunks, and by their bytes. So blame through many thousands of commits takes longer than 3 s.

## Old commits

A full replica collects what no ref reaches, so it refused a commit by hash or by time that every other kind of node still gave. Refusing it everywhere
would have broken undoing from the log, and keeping history on replicas would cost each of them the primary's disk. So a transaction that needs such a commit
changes its view for one that reads through, at the same position. The cache of which database a commit belongs to now records the position too. Before, a
node that had once found a commit went on giving it after the log had let it go, for as long as the chunk happened to stay.

Nodes still prune at their own moments, so for up to a `gc_interval` after `min_history` one may answer and another not.
