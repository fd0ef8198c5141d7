# Own files, or an embedded store

**Problem.** 240 nodes share one disk and 32 cores, and each must take 200 entries a second. That is 48,000 entries a
second, so every 100 µs for an entry costs five cores. Each entry needs tens to hundreds of look-ups of random addresses.
A full disk must not end the process.

**Plan at first.** Own packs for chunks, Pebble for refs, log and notes, and either for the chunk index.

**What changed it.** Pebble 2.1.7 calls `Logger.Fatalf` when a commit to its log fails (`db.go`, "fatal commit error") and
has the same for its manifest (`version_set.go`). Living through a full disk would mean a filesystem wrapper that blocks
writes, and that still has no answer to a failed sync. I read this in the source and did not build the wrapper. With files
that are only ever appended to, one rule covers every failure: abandon the file and write the same steps to a new one.
The index needed runs, merges and a manifest anyway, so refs on the same footing cost about 350 more lines.

**Measured.** `TestScaleRivals`, in commit 27d6d66 and removed in the next. Both sides get 2,000,000 chunks and 40,000
refs, and then 50,000 entries of 8 new chunks, 12 look-ups of old ones and a ref change, with a sync every 200. Pebble had
a 16 MB cache, a 4 MB memtable, Bloom filters and no compression. It kept only locations and refs, while our side also
made the entries and wrote its packs and log. Three alternating runs on a shared machine (AMD EPYC, load about 9), CPU time
with background work:

| | Pebble | Own |
|---|---|---|
| An entry | 408, 390, 374 µs | 94, 91, 95 µs |
| A chunk look-up | 16.0, 15.0, 14.9 µs | 2.3, 2.6, 2.0 µs |
| A ref look-up | 3.6, 2.6, 2.6 µs | 1.4, 2.9, 1.5 µs |
| Bytes written for an entry | 2,374, 1,887, 1,954 | 1,932, 1,700, 2,414 |
| Private memory | 37, 39, 38 MB | 15, 19, 14 MB |

The index decides it. Its keys are random, so a private block cache misses, while a mapped run is served from the page
cache that all seeded nodes share. For refs alone Pebble is about as fast, and only its handling of faults ruled it out.
Chunk bytes inside Pebble were not measured.

**At size.** `TestScaleIndex` has 1e8 entries in seven runs, with made-up addresses and no packs behind them. Two runs, the
second on a very busy machine: 4.3 GB on disk; a start with a cold cache takes 2 and 3 ms; private memory is under 4 MB;
a look-up takes 3.9 and 4.0 µs, 7.8 and 5.9 µs for an absent chunk, and 0.6 and 0.8 ms from a cold disk, where it reads a
page of each run. By extrapolation, 1e9 chunks need 43 GB of index, about three more runs and no more heap, except for
160 MB of marks in a full pass. An index that does not fit the page cache would want filters, and has none.

**Damage to the index.** The first idea was to treat a wrongly absent chunk like a damaged one, and fetch it again. But a
routine pass takes "not in the young runs" to mean "old", so a lost entry would let it remove that chunk's children, and a
merge would make the loss permanent. So every "absent" is verified by a checksum, and a bad bucket is worked out from XOR
parity, for 1.6% more space. If that fails the pass stops.

**Do the tests notice?** Thirteen bugs were planted, one at a time: among them no pack sync, no directory sync before the
rename, appending to a file after a failure, writers that do not tell a pass what they build on, and a pass that ignores the
log. The default tests caught twelve. The one missed removed the files of a manifest whose last directory sync had failed:
the in-memory disk brings unsynced removals back after a power loss. The model now also kills the node without losing
power, and catches it. The model passes 1,500 seeds.
