# Keeping deltas in packs

**Problem.** At 200 changes a second the p99 lag to 240 replicas was 120 to 290 ms, against a target of 100. A change crosses a link
in 500 bytes ([deltas](deltas.md)), but every node stored its chunks whole: together 450 MB/s, on the disk that the Raft log syncs to.
A real node has a disk to itself, but grows by the same 6 to 9 kB a change, which at that rate is over 100 GB a day.

**How I knew that it was the disk.** With nothing changed but the three Raft logs moved to a tmpfs, the p99 of a commit fell from 27 and 44 ms
to 18, and that of the lag from 174 and 290 to 81 (one run against two). A replica also spent 14% of its CPU on flushes, and 18% in the kernel
clearing fresh pages, almost half of them for the page cache.

## Options

| | Why not |
|---|---|
| Keep only the cargo, and make chunks when they are read | Nobody would have checked hashes or children, and "having a chunk means having all under it" would be gone |
| Delay the packs until a checkpoint | Fewer syncs, and the same bytes |
| Deltas within one pack, against a copy of the base put there | Leaves and the nodes above them hardly repeat in a pack, so it saves half at best, and must encode on every node |
| A delta names its base's place in another pack | Rewriting any pack would mean rewriting all later ones |
| A delta keeps its base alive, as a child does | The base keeps its subtree. Drop a table and squash the history, and the table stays for ever |
| Chains, as git has | A query would follow one for each level of the tree |
| **One level, by address, and the pass that removes a base stores its deltas whole** | chosen |

These were reasoned, and only the last was built. One level is enough because an edit on a branch nearly always replaces chunks that the
branch shares with its origin, and those are whole. It is not for a branch with a long run of commits: its upper nodes are whole at least every other time.
Marking did not change at all, so collection still leaves exactly what the refs reach.

The bytes that arrived are stored as they are, so a flush no longer compresses them. Primaries keep chunks whole: they are the copy of
last resort, and a damaged base would take other chunks with it.

**What I nearly missed.** "The base is whole" is not stable by itself. A chunk that a pass has hidden can arrive again as a delta, or arrive
by a staged copy and an entry at once, and the newer copy then stands in for the base of an older delta. So a second copy is never a delta.
The crash model now sends deltas too; with the sweep's rule taken out, nearly all of its 60 seeds fail.

## Figures

Before is `6606ed8`. After has `8960b0f`, and also cheaper look-ups that landed in the same hour.

| | Whole | Deltas |
|---|---|---|
| A replica's growth over 60,000 changes of all kinds, 200 MB of data | 372 MB | 67 MB |
| Catching up on those | 2.69 s | 2.56 s |
| Share of a replica's CPU in flushes, at 200 changes a second | 14% | 5% |
| Reading a 4 kB node that is not in the node cache (`BenchmarkGetEdited`) | 1.0 µs | 2.1 µs |
| 240 replicas at 200 changes a second, three alternating runs: p50 lag | 34, 27, 30 ms | 18, 37, 20 ms |
| p99 lag | 217, 141, 123 ms | 65, 162, 81 ms |
| Replicas' cores | 16.5, 15.9, 15.6 | 13.1, 14.3, 13.5 |

The host took 74 s of CPU from the machine during the second run with deltas, and 34 s during the second without.

The price is the second read, for chunks that only edited branches have, and that a relay must rebuild and compress such a chunk to give it
to a first copy. The benchmark's prepared branches are seeded from a primary, so they are whole, and it shows that price only for the changes of a run.
