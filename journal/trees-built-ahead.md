# Trees built ahead

**Problem.** A big edit comes as statements of a few hundred rows, and its trees were begun only at `COMMIT`. That took 4 ms of the 32
of an edit of 1,750 rows, while most cores had been idle during the statements.

## The design

After a statement, a table with 200 new edits has them put into its trees in the background, on top of what was built before. The
transaction keeps its edits and its old trees, and reads those. `COMMIT` takes over the new nodes, and applies only the later edits.

- A build belongs to an immutable version of the table, so a failed statement and a savepoint need no code. If it fails, the commit does the work.
- Its nodes wait outside the stage: at most 24 MiB for a transaction, and 96 for the node. If the head's table has changed by `COMMIT`, they are dropped.
- It begins only while half of the processors are idle, since a leaf that two statements touch is built twice.
- A build that is still waiting when the next is asked for is skipped. Imports get none after their first 4 MiB of edits.

| Option | Judgement |
|---|---|
| Build a table when the transaction turns to another, or the client pauses | Not built. No leaf is built twice, but a transaction on one table gains nothing |
| Settle the table for good after each statement | Not built. Edits that are still pending go straight onto a newer head, and built ones need a merge |
| **Build beside the edits** | Chosen |

## What it gained

Three alternating runs on 32 cores, of the benchmark's whole tree at 20 changesets a second for 30 s. Stages were timed by stamps that are
not in the code. Cells are trimmed means in ms, for the 11 edits of 1,000 to 4,000 rows. The second column also has [lineages](the-editor-keeps-its-edits.md), which do not act on the first two rows.

| | Before | After |
|---|--:|--:|
| Trees, at `COMMIT` | 4.4, 3.9, 3.7 | **1.9, 1.9, 1.7** |
| Sorting and merging at the statements' ends, since runs that are built stay unmerged | 1.7, 1.3, 1.4 | 0.8, 1.0, 0.9 |
| Taking the statements' rows, now beside the builds | 9.7, 8.7, 9.7 | 9.1, 9.5, 10.6 |
| From the first statement until confirmed | 34.6, 31.3, 33.0 | 30.4, 32.1, 33.4 |
| The origin's CPU for a changeset | 27.2, 23.4, 25.6 | 24.5, 24.2, 24.7 |
| p99 of all changes, to the last replica | 151, 105, 114 | 103, 103, 112 |

So the stage is halved, but the whole gains about as much as runs differ by. That client sends `COMMIT` at once. One that pauses should find its large tables built, which was not timed.

## All of it together

The same load, with b5d2d0a4 against b5e8c628, which adds this, lineages, the cache of written nodes and [points as decimals](points-as-decimals.md). The command is that of
`docs/performance.md`, with `--commits 20/s --duration 30s --warmup 6s`. The host kept the cores waiting for 7 s in the first run of "before", and under 2 in the others.

| | Before | After | Target |
|---|--:|--:|--:|
| p99 to the last replica, ms | 155, 113, 103 | **95, 98, 96** | 65 |
| Its median | 55.6, 54.2, 53.7 | 53.4, 54.8, 53.6 | |
| Until all rows are read back, p99 | 179, 125, 115 | 121, 127, 111 | |
| `COMMIT` of one row, at the origin | 2.8, 2.6, 2.6 | 2.4, 2.7, 2.6 | |
| The origin's CPU for a changeset, with all its idle work | 25.3, 24.7, 23.2 | 21.9, 24.4, 22.6 | 5 |
| kB on a relay's link for a changeset | 9.2, 9.1, 9.4 | 6.9, 6.7, 6.6 | |
| The largest voter's memory at the end, MB | 788, 781, 825 | 840, 1,107, 888 | |

**Both targets are missed by far.** An edit of 1,750 rows is now confirmed after 29 ms: 12 for its statements, 2 for trees, 6 for packing, 4 for Raft, and 5 for the client and the small statements.

## The statements

They are now the longest stage, and were not made quicker. In a loop on one core a new point takes 5 µs and an upsert 11. Of that, 22% is on the
statement's own goroutine: taking the rows 13, sorting 7, and scanning the text 2. With eleven [sketchers](sketches-on-idle-cores.md) that would be 3.5 ms for 1,750 rows, where 13 are measured.
No function has over a twentieth of the profile, apart from the allocator. I take the rest to be cold caches, sketches that cross between cores, and waking threads, and did not prove it.
The design that would remove it has the sketchers write each index's batch, sorted, and the statement only check and append it. That was [built later](foregone-rows.md).

## Sending ahead

**Not built.** At `COMMIT` such an edit still takes 7 ms to pack, and its 45 kB take 4 on the link. If all that was built ahead had been sent, about a fifth of both would be left.
That is a bound of 9 ms for these edits, and about 14 for those at the benchmark's p99. It is computed from the stages above.

A [shipment](streaming-before-commit.md) cannot carry it: that costs four round trips, and stages every chunk whole. It would need:

1. **A part** is the patch of one build's leaves, against the head that the transaction read. Its sources are named by address, which costs 20 bytes each, or a fifth more than today.
   It goes down the tree beside the log, under a random name, and each node keeps it in memory for a few seconds, unopened.
2. **The entry** has the patch of the rest, and the hashes of its parts. A node joins them into one bundle, and logs that, so stored logs and catching up do not change.
3. **A voter** acknowledges only the joined bundle, and a follower that lacks a part asks for the whole. So confirmed means what it did.
4. **Leaves that are built again** go as edits of their earlier part, so the receiver makes and hashes both. In this benchmark the spatial index is rebuilt by every statement.

What speaks against it: rows that are not committed, and may never be, reach every relay. Parts are unsigned until their entry comes, so they need a bound for each origin. And whenever the head's table
has moved, all of them were sent in vain, which on a busy branch is the rule.
