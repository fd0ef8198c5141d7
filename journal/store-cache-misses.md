# The store's hot paths are bound by cache misses

All figures are from a shared virtual machine (AMD EPYC, 32 cores), and the benchmarks in `internal/store/bench_test.go`.
An entry there has 8 chunks, 20 kB in all, and four of them have 150 children.

## Checking children

A node must see that each child of a new chunk is present. I guessed 100 to 200 ns a look-up. It was about 450: each run
and each in-memory map cost a miss, one after another, newest first.

Two remedies, and both stay. A caller can name the chunk that a new one is an edit of, and then only the children that
differ are looked up. And look-ups are gathered, go to the biggest run first, and touch all their buckets before they
compare any, so the misses overlap. The second change also sorted checkpoints by dealing into piles. Three alternating
runs at a load of about 10, in µs for an entry, flushes included:

| | One at a time (d48ba20) | Gathered (efc6401) |
|---|---|---|
| With bases, elapsed | 96, 94, 87 | 63, 58, 62 |
| With bases, CPU | 208, 186, 174 | 153, 126, 147 |
| Without, elapsed | 371, 316, 333 | 100, 105, 109 |
| Without, CPU | 464, 416, 432 | 188, 177, 192 |

The aim was well under 100 µs of CPU, and with the flush counted it is missed. In the profile before the change the write
into the page cache took 48 µs and compression 14, and neither was touched.

Catching up on 216,000 such entries (3.8 GB) took 17.0 and 17.4 s, and 30 s at a load of 70. With 240 stores in one process,
each taking 200 entries a second for 7.5 s, an entry cost 141 µs of CPU, and its lag was 1.9 ms at the median and 43 ms at
p99 (one run, at a load of up to 32).

**Not built:** chunks stored as deltas. Each entry here takes 17 kB on each node, so 240 nodes on one disk write 0.8 GB a
second. Deltas would cut that, but a chunk would then depend on a base that collection may remove, and reads would follow
chains. A node with its own disk writes 3.4 MB a second.

## A first copy

A stage first wrote one pack under one lock, and looked in all its runs for repeats: 620 to 660 MB/s of uncompressed chunks.
I took that for the disk's limit, as one `dd` reached 400 MB/s. That was wrong: a memory filesystem was no faster, and eight
`dd`s together reached 1.7 GB/s.

| 4 GB from eight goroutines, until durable | MB/s |
|---|---|
| Skip only recent repeats; sort by dealing | 787, 816, 836 |
| Also four packs at once, and prefetching in the walk | 1,143, 1,156, 1,298 |

Over a third of what remains is Admit, whose walk runs on one core. A flag in each index entry spares it from reading leaves.

## Reads

At a load of about 7, opening a view took 45 ns, a view and a ref 3 to 4 µs at 40,000 branches and 3.8 µs at 1,000,000, and a
view and a 4 kB chunk 5 to 9 µs. At a load of 60 to 90 the ref took 2.4 to 3.8 µs and 7 to 8 µs, and the chunk from 9 to 155 µs.
