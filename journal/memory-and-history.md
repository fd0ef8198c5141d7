# A hard memory cap, the default memory, and a long history

Three claims had not been measured. All runs are on 4 cores of a busy 32-core machine, with one primary.

## Ten times the cap

A seeded replica shares its files with the primary, whose page cache is not on the replica's account, so a cap on it proves little.
In the `own-copy` scenario the replica copies everything for itself, inside a control group, and then answers uniform queries while it
collects in full and verifies. The command is [below](#trying-a-memory-cap). The program's own pages
may still be on another account. The data is 2 GB of rows and 40,000 branches, 2.6 GB on disk.

| Cap of 200 MB, page cache included | |
|---|---|
| The first copy | 380 to 424 MB/s, against about 630 without a cap |
| Query p99 at 1,000 a second, two runs | 2.4, 5.3 ms |
| The same during the full pass and verify, which took 68 and 74 s | 3.5, 9.2 ms |
| p99 lag, quiet and during those | 4.4 and 5.2 ms; 118 and 67 ms, cause not found, on a disk that others were using |
| The most queries a second | 9,400, on 1.5 cores |
| Private memory | 92 MB |
| Wrong rows, failed statements, kills | none |

Nothing had to be fixed. Under a cap of 80 MB the copy finished too, but sorting all 40,000 branches was stopped with error 3170, as designed.

With `cpus = 1` it manages only 2,700 queries a second, on half a core. A fault in the mapped index blocks its processor, which Go cannot
take back. Giving the processor up during reads of packs made that 3,400, with no better latency at 3,000 a second, and was not kept.
A replica whose index does not fit in memory wants several processors.

## The default memory

Private memory is about (cache + 8 MB) x (1 + heap growth) + 10 MB, and little else matters. `--scenario reads`, two rounds in turn:

| `cache_size`, `heap_growth_percent` | Private MB | Points per core, thousands | Ranges | Index look-ups |
|---|---|---|---|---|
| 32 MiB, 200 | 128, 126 | 35.7, 37.7 | 22.5, 24.8 | 8.7, 9.1 |
| 32 MiB, 75 | 79, 80 | 35.3, 36.3 | 23.3, 23.7 | 9.2, 9.1 |
| 24 MiB, 100 | 73, 74 | 33.6, 39.1 | 24.0, 24.3 | 8.5, 9.3 |
| 16 MiB, 200 (chosen) | 82, 81 | 36.9, 36.1 | 22.4, 25.1 | 8.5, 9.1 |

The speeds differ by less than the noise. Of the three that fit in 100 MB, the last leaves the most room between collections of the heap,
which matters to writes and planned queries. Those were not measured.

## Ten times the history

`--history N` puts N commits in one line under all branches. Every other one undoes the last, so the rows and their checks stay the same.
With `--branches 4000` the database has about 4,400 commits, and a branch is under ten deep. With `--history 40000` it has ten times as
many, and every branch is 40,000 deep. `--data 200MB --relays 2 --replicas 4 --queries 1000 --changes 50/s --duration 12s`, alternating:

| Lag, ms | No history | 40,000 commits |
|---|---|---|
| Median | 2.54, 2.65, 2.67 | 2.41, 2.90, 2.67 |
| p90 | 3.65, 3.72, 3.79 | 3.41, 4.13, 3.88 |
| p99 | 151, 7.5, 49.9 | 4.8, 7.6, 7.2 |

The two high p99s are all in the primary's confirmation, on a shared disk, and say nothing of history.

## Trying a memory cap

To try a replica with 2 GB of rows under a cap of 200 MB, as root:

```sh
export CGROUP=/sys/fs/cgroup/memory/relaychain RELAYCHAIN=$PWD/bin/relaychain
mkdir $CGROUP && echo 200000000 > $CGROUP/memory.limit_in_bytes
bin/relaychain bench --scenario own-copy --binary test/in-cgroup --primaries 1 --uniform --queries 1000 --changes 5/s --duration 60s
rmdir $CGROUP
```

That is for version 1 of control groups. With version 2 the group is `/sys/fs/cgroup/relaychain`, and the file is `memory.max`.
