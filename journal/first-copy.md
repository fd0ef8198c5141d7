# Copying in bulk: a first copy, and an import beside small edits

All figures are from one 32-core machine with other work on it. The load average is given where it matters.

## A first copy

**Problem.** The target is 1,140 MB/s, verified. `bench --data 500MB --scenario new-replica` copies 1.1 GB: 500 MB of rows,
and 40,000 branches with commits of their own. Those are versions of the same inner nodes, so the chunks have about 25 million
links to children, nearly all repeats. The store alone took 1.1 to 1.3 GB/s.

| Version | MB/s | Replica's CPU | Its private memory at the end |
|---|---|---|---|
| `baseline`: a locked look-up for each child. 3 s went on waiting for the killed predecessor to fall silent | 53 | | |
| `bd0544f`: a shared sieve for repeats, and the closure walked in parallel | 160; 126 at load 330; 176 at load 90 | 19 s | 180 to 470 MB |
| `8ecd8e1`: the crawl is the closure check | 490 to 670 at load 80 to 120 | 9 to 11 s | 111 to 120 MB |
| `567487a`: fewer queues | 535 and 976 at load 80; 930 to 1,024 at load 20 to 30 | 8 to 9 s | 101 to 117 MB |

**What the profile of `bd0544f` showed.** Of 8.4 s, the crawl took 7.0, and the second walk, the sync and `Replace` 1.4.
Hashing was only 2.3 of 21 CPU seconds. Children were parsed three times: by the crawl, by the stage to learn whether a chunk is
a leaf, and by the walk, which read them back from disk. The two ends allocated 3.1 GB: a buffer for each chunk served, and lists
of all the children of a batch, which were sifted only afterwards.

**One walk.** A crawl that ends has seen each child of each chunk either staged or present. So the crawl moved into the store,
which can trust it, and admitting checks only the chunks at which it stopped, since a collection may have taken those. The walk
remains for chunks that came in a cargo, for over 131,072 stops, and after a miss. Children are sifted chunk by chunk, and the
server reuses its buffer. Both ends in one process went from 8.4 s to 1.5 s at a load over 300, and from 3.1 GB allocated to 0.26.

Streaming packs in their own order was not built. It would send garbage, and a relay's history, and need the second walk again.

**Wrong guesses.** I expected the disk to be the limit next, but a copy to tmpfs took the same 1.6 s. Frames of 64 kB for 256,
and going to disk at once when there are many roots, saved some memory and no time that I could see. The block profile had
the answer: 16 workers waited 7.5 s in all for locks. Claims went into 64 shards, the stage got 8 lanes for 4, and its index
runs are written outside the lock. The sieve now overlaps its cache misses and has 8 slots to a bucket. Waiting fell to 1.7 s.

**Alternating, at a load of 12 to 14:**

| | MB/s | Replica's CPU | Relay's CPU | Peak private memory |
|---|---|---|---|---|
| Before `8ecd8e1` | 220, 235, 233 | 18.7, 20.1, 19.2 s | 4.3, 4.3, 4.4 s | 222, 212, 208 MB |
| Now | 1,118, 1,048, 1,081 | 8.2, 8.3, 8.2 s | 3.0, 2.9, 3.0 s | 145, 147, 156 MB |

Three runs just before gave 1,066, 624 and 974. The first query came 10 ms after the copy, and memory was 101 to 131 MB then.

**What stands in the way of 1,140.** The time includes starting the process and joining. In the one-process runs about 0.1 s
passed before data flowed at full rate, and 0.17 s after the last chunk, mostly to merge the stage's index on one core and to
write the refs. SHA-512 and system calls are now half of the CPU. Memory was measured at this one size only.

**Not done: a mirror's first copy.** 40,000 branches took 9 s more to go three hops down, before this work. Each hop copies
all before it passes anything on, so the faster copy should cut that in proportion; it was not measured again. Announcing a commit
of over 1,024 roots would keep later entries from waiting behind it, but would not make it arrive sooner.

## Small edits during an import

**Problem.** The p99 lag of small edits during a 500 MB import should be within 3 times that when quiet. With 3 voters, 2 relays and
2 replicas on one disk it was 101 ms against 23. On tmpfs it was 22 against 14, so the cause was the disk. The p99 of the
primary's confirmation rose with it: voters copied the commit on 16 connections, and the Raft log's syncs queued behind that.

`--data 50MB --branches 2000 --relays 2 --replicas 2 --queries 400 --changes 50/s --duration 36s`, about 600 edits during the import:

| Voters' connections | Bytes handed to the disk at a time | p99 during the import / quiet, ms | Load |
|---|---|---|---|
| 16 | 4 MiB | 131 / 15, 143 / 14 | 34, 46 |
| 16 | 1 MiB | 109 / 162 (disturbed), 78 / 15 | 73, 54 |
| 2 | 4 MiB | 24 / 8.6 | 23 |
| 2 | 1 MiB (chosen) | 19 / 8.9, 15 / 7.7, 25 / 20 | 40, 21, 15 |

The load fell as the runs went on, which flatters the later rows. The import reached the last replica in 11 s, against 12 to 14.
The smaller step cost a first copy 8% (870, 913, 943 MB/s against 998, 930, 1,015), so an empty store keeps 4 MiB.
The price of 2 connections is 1,024 chunks a round trip between distant voters, as followers already pay.
A replica had 145 to 190 MB of private memory after these runs, with the default cache and heap growth.

## Two checks

**Catching up.** `--scenario catch-up --data 50MB`, 216,000 changes on 40,000 branches: first query after 15.7 s, at a load of 45 to 80,
with 51 MB of private memory. One run, and nothing was changed for it.

**Data ten times the memory.** With `memory_limit=80MB` and the 1.1 GB above, `--scenario reads --uniform` got 31,000 points,
18,000 ranges and 10,000 index look-ups a second from four cores, all answers right, at a peak of 74 MB of private memory.
The page cache was not limited, so this says nothing of speed from a cold disk. A hard cap of 110 MB by `ulimit -d` killed the
replica at once; that limit counts mapped memory, touched or not.
