# Measuring lag without causing it

The main figure needs a SQL read of every change on each of 240 replicas, beside 50,000 checked queries a second, from a generator
that shares the cluster's cores. Figures here are from a busy machine; the CPU times are steadier than the lags.

## The model

Checking an answer means knowing what its branch may hold at that instant. The whole plan of changes is made before the run, so the
model never changes and readers take no lock. What moves is a few atomics: whether a change was sent, its rank among the confirmations,
and how many confirmations each replica has been proved to show. The same check works on Dolt, which has no positions.

Planning first also tells which branches a run will touch. That list is saved beforehand, and the next run rebuilds just those. A run
on a prepared directory starts 246 followers in 2 to 4 s; preparing 2 GB and 40,000 branches took 177 s.

## The probe

| At 200 changes a second, 12 replicas | CPU a replica spends on a change, probe included |
|---|---|
| `SET @@relaychain_min_position`, then the read: two round trips | 1.0 ms, of which the probe was 36% |
| Both in one packet | 0.78 ms |
| And a watcher that is behind reads only the latest change | 0.58 ms |

Each row is one run, and the replicas' own code also changed between them. The last step keeps the figure an upper bound, as a node
shows a prefix of the log. It gives up reading each change's own row on each replica at that moment, so the correctness runs do without it.

Polling was not built: it adds half its interval to every sample, and load besides. Dolt has to be polled, but there each read is what
makes the replica pull.

## A replica at 208 queries a second costs four times as much per query

One saturated replica answered a point query in 92 µs of CPU. Twenty-four at their real share of the load took about 400 µs a query, and made
five context switches for each. `perf` put a quarter of that in the Go runtime's monitor thread, which any system call wakes and which then
polls every 20 µs until the process is idle.

| 24 replicas, 5,000 queries a second | CPU ms a second, each | Context switches a second |
|---|---|---|
| Two cores each | 79, 88, 83, 77 | about 1,100 |
| One core each | 86, 96 | about 970 |
| Socket reads and writes as raw system calls | 80, 76 | about 1,000 |
| Also the boot clock, and pack reads through `preadv2(RWF_NOWAIT)` | 66, 67 | 500 to 570 |

The first guess, that the sockets were the cause, gained nothing: `strace` showed that the clock read for the staleness check and the
`pread` of a pack each woke the monitor just the same. It takes all three, which is why `internal/base/rawio` says that one ordinary call undoes it.
The rest of the gap is spread thinly over the whole read path, as cold CPU caches would have it; that was not measured directly.

The generator had the same trouble, and the MySQL driver's watch on each statement's context added two goroutine switches a query.
Without both it went from 1.1 cores to between 0.5 and 0.8 at 5,000 queries a second, and took 1.9 at 42,000.
