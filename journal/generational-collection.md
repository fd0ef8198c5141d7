# Collecting without reading old data

**Problem.** A routine pass must cost the same at ten times the data, run beside writers that bring dead chunks back, and
never break "having a chunk means having everything under it".

**What is young.** I weighed a birth position in each index entry against generations made of whole index runs, and built
only the second. With births, a young entry can be merged into a huge old run, and sweeping it then rewrites that run.
Runs are already in order of time, so the old generation is a prefix of their list, promotion moves one number, and merges
never cross the boundary. Runs of refs know their last position, so the refs that could reach a young chunk are those in the
newest few. No log is needed to find them, which matters after a resync.

Two things would break the order, and are handled. An admitted stage could land before children that are still in memory, so
admitting makes a checkpoint first. A repaired copy of an old chunk is young but has old parents, so it is flagged and kept.
At first every repaired copy was a root. The fault tests showed that to be wrong: with a truncated pack, a dead repaired chunk
led the pass to damaged children that all other nodes had pruned, and it failed for ever. Now a copy is kept only if the old
generation has the chunk, and nothing under it is read.

**Writers during a pass.** Whatever a writer finds present is put on a list that the pass marks. When the list holds nothing
unmarked, the pass hides all unmarked chunks under the writers' lock, and only then writes files. A writer that comes later is
told that the chunk is missing, and fetches it. If the pass fails, the hidden chunks come back together, and are whole.

**Measured.** `TestScaleRoutinePassAndSeed`, three passes each over 18,000 young chunks, on a busy shared machine:

| | 0.3 GB, 40,000 branches | 2.1 GB, 400,000 branches |
|---|---|---|
| Routine pass, first version | 374, 556, 368 ms | 548, 465, 476 ms |
| Skipping children seen lately | 245, 261, 281 ms | 234, 246, 230 ms |
| Also prefetching, and a checksum over tags | 189, 223, 232 ms | 239, 263, 201 ms |
| A pass when nothing changed | 16 to 29 µs | 12 to 23 µs |
| Full pass, last version | 0.7 s | 2.5 s |
| Seeding 240 nodes | 0.8 s | 0.9 s |

The cost follows the children of inner nodes, not the chunks: a full pass over 1.8 million chunks, of which 864,000 have 150
children, took 26 s (55 s at a load of 70).

**Two million tombstones.** `TestScaleTwoMillionTombstones` keeps 40,000 branches, replaces them 50 times over, and collects
as a node does, with no forced full pass. One run:

| | Disk at first | Peak | At the end | Private memory, first and last |
|---|---|---|---|---|
| Replica | 28.7 MB | 74 MB | 31.7 MB | 14 and 21 MB |
| Relay | 28.7 MB | 117 MB | 38.4 MB | 27 and 32 MB |

The memory includes the test's own copy of the refs, and the relay ran second in the same process.

**The price.** A replica promotes whatever survives one pass, so a branch that lives longer is left to the full pass. Keeping
it young for the length of the log would have every replica mark a day of changes again and again.

## Corner cases

### Routine and full passes

One round of collection is a **pass**. It first drops the log up to the floor. It then marks what the roots reach, hides
the rest from writers, and replaces the index runs in one checkpoint. A write barrier marks any chunk that a writer
builds on meanwhile. The roots are the refs, leased chunks and, on primaries and relays, the old and new targets of the
retained log. A pass that cannot read a chunk removes nothing. While a follower has a gap, it also keeps the log that
spans the gap, and the earlier targets of the refs that it lacks. During a first copy or a resync it starts no pass by
itself unless its disk is full.

| | Routine pass | Full pass |
|---|---|---|
| Examines | The young runs, and old ones in which much has died, from refs that changed since they began | All runs, at 1.25 bits of memory a chunk and 32 bytes a ref |
| Reads | Their chunks that have children | All chunks that have children |
| Rewrites a pack that is over a quarter garbage, and joins small ones | If only those runs use it | Always |

A chunk points only at chunks in its own run or an older one, so a routine pass stops at the runs that it leaves out. On
a replica all its survivors become old. On a primary or relay a run becomes old once the floor has passed it, and with
over 16,384 young chunks a pass waits until that is true of a quarter of them. A seed and a voter's first copy are old
from the start.
