# A thousand nodes on one machine

`relaychain up`, the benchmarks and the fault tests all run nodes as processes, often several clusters at once. All figures
are from a shared 32-core virtual machine that other work kept at a load of 40 or more.

## Ports

Asking the kernel for a free port does not do. It comes from the range for outgoing connections, and a node must get the same
port back after it is killed, while a thousand others are dialling. Probing lower ports does not do either: the ports of a
dead node, or of a cluster that has not started yet, look free to the next cluster.

I thought of lock files, and of handing each child a listening socket. Files need a place that all users share, and cleaning
up. An inherited socket would keep accepting while its node is dead, and the `command` in `cluster.json` could not restart the node
on its own. So a cluster takes ports below 32768 in blocks of 64, and listens on the first of each. That socket is the lock, and
it ends with the process. A resumed cluster whose block is taken moves, which works because voters dial the addresses in their own
files, not those in the Raft log. The same fact lets a test put a proxy on any link.

## Starting

| Nodes | Ready, new | Ready, resumed | Stopped | `status` |
|---|---|---|---|---|
| 249 | 3.9 s | 2.8 s | 0.5 s | 75 ms |
| 1,023 | 17 s | 12 s | 1.3 s | 0.4 s |

These are single runs with empty stores, and include making the certificates. A replica took 70 to 130 ms of CPU until all were
ready, and then 10 MB of private memory and 8 threads. Idle, it still used about 6 ms of CPU a second, which for 1,000 is six cores. I found
two timers of the node's own that each woke twice a second, and left one that wakes once; I did not measure what that saved.

## Go's runtime

Each process sizes itself for the whole machine, so `up` sets `cpus` for followers: 2 for a replica at 240. It is a setting in
the node's file, not only a variable in the environment, so that a node restarted by hand behaves the same.

I compared 32, 2 and 1 for the replicas, under 50,000 queries a second and 20 changes a second, for 10 s, alternating. The machine
was saturated in every run, at a load that rose from 37 to over 200, so I stopped after two rounds.

| `cpus` | Queries answered a second | p99 lag |
|---|---|---|
| 32 | 19,400; 14,100 | 5.6 s; 7.0 s |
| 2 | 25,800; 15,800 | 3.9 s; 6.8 s |
| 1 | 21,000; 24,700 | 5.1 s; 3.6 s |

All that this shows is that 32 was the worst in both rounds. I kept 2 so that one long query cannot hold up applying a change;
that is a guess, and wants a quiet machine.

My first `cache_size` was 256 MiB. On a replica with 40,000 branches that was only 8% faster than 32 MiB, and 4 MiB only 7%
slower, but the cache sets the memory: 125 MB at 32 MiB with a heap growth of 200%, and 54 MB at 16 MiB with 100%. The default is
now the first pair, and `up` gives the replicas of a large cluster the second.
