# The Raft log on disk

Every write waits for one sync of this log, so its cost is part of the main number. The target for a lone write on three voters was
1 ms. All figures are from one shared 32-core machine that was doing other work, with all voters in one process and on one disk.

| One 2 kB record, three runs | µs |
|---|---|
| appended to a growing file, `fdatasync` | 586, 371, 350 |
| written over a file of zeros, `fdatasync` (chosen) | 327, 174, 167 |

A growing file makes the filesystem commit its journal too. So segments are filled in the background and then reused. Old records
in a reused file must not pass for new ones, so each use has a random salt. The salt also lets recovery search past a bad record:
since each record is synced before the next is written, a good one after it means damage and not a torn write.

`O_DIRECT|O_DSYNC` saved 20 to 40 µs for one writer (median, 4 kB, three runs of a small script), and 5 to 30 µs for three at once.
That did not pay for aligned buffers and a second path beside the filesystem interface that the power-loss tests use.

## The target was missed

Each commit here makes four chunks, about 7 kB with 130 children (`BenchmarkCommit`, three runs):

| | Median | Commits a second |
|---|---|---|
| one voter, one writer | 0.78, 0.38, 0.50 ms | |
| three voters, one writer at the leader | 1.22, 1.10, 1.17 ms | |
| the same through a follower | 1.62, 1.47, 1.69 ms | |
| the same at the leader, with the logs in memory (one run) | 0.65 ms | |
| three voters, 64 writers at the leader | 8 ms | 6,790, 6,940, 6,850 |

So about 0.5 ms is the disk: three syncs at once take 240 to 290 µs each even when nothing else is asked of it, against 160 µs for
one. By the CPU profile, making the cargo's deltas takes about 135 µs, and unpacking and checking it about 65 µs, at the origin and
again at the follower. The rest is two network hops and seven goroutine wake-ups. Writing to the sockets straight from the core's
lock would save two of those, but one stuck peer would then stall the voter. I left it: the lag that matters is 25 ms.
