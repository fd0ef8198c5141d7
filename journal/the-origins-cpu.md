# The origin's CPU

**The problem.** On 32 cores the origin spent 23 to 26 ms of CPU on a changeset, against 13 to 14 on 8 to 12 cores, and the p99 at 350 a second was
200 to 330 ms. [The trunk's turn](a-short-turn-on-a-busy-trunk.md) was only a third busy. The guess was that half of the CPU is overhead that grows with the cores.
**It is about a fifth,** and page faults are as much again.

**Method.** Three voters, a relay and a replica share a virtual machine with 32 cores, on loopback. Runs are short: 4 to 6 s, just after the import.

```sh
relaychain-check bench --system relaychain --scenario changesets --branches 10 --features 300000 --changes 0/s \
  --queries 0 --relays 1 --replicas 1 --warmup 1s --commits 350/s --duration 5s --json
```

## A new machine misleads

The first two runs on a new virtual machine took 31 and 28 ms a changeset, with a p99 of 509 and 864 ms. A third to two fifths of that CPU was the kernel's.
The same program later took 19 and 21 ms, with 87 and 127. The likely cause is that the host supplies each page at its first touch, but the machine also waited
longer for its cores in those runs. With 36 to 48 GB touched beforehand, no first run was slow again, and five runs had a p99 of 86 to 105 ms.
**So earlier figures from new machines are too high.** All runs below had that warming, except the profile and the trials that lost.

## The profile

This is the origin in the second of those slow runs, so whatever first touches a page is overstated. Rows overlap.

| Share | |
|--:|---|
| 16% | merging trees |
| 15% | applying edits to trees |
| 11% | writing patches |
| 8% | encoding nodes, which is also 26% of all bytes allocated |
| 5% | hashing |
| 14% | allocating |
| 2% | the collector's workers |
| 3% | the scheduler |

A trace showed about 0.5 s of waiting for locks in 3 s, over all goroutines. So spinning, the collector and locks were wrong guesses.
But the origin took 250 page faults for a changeset, as its heap grew to 2.6 GB. None need be memory that it had given back: the cache fills, and the heap is three times what is live.

## The changes

Each was first tried by a switch. Cells list single runs, which alternated.

| | 350 a second: CPU, ms | p99, ms | 700 offered: CPU, ms | Done a second |
|---|---|---|---|---|
| Before | 20.1, 19.2 | 98, 105 | 24.8, 24.3 | 460, 469 |
| **Huge pages for the growing heap** | 16.7, 15.7 | 69, 66 | 20.9, 19.7 | 523, 560 |
| **Fewer parts while the crew is busy** | 19.3 | 117 | 22.2, 21.2 | 486, 503 |

**Huge pages.** [Earlier](cold-caches.md) [trials](small-commits-on-idle-cores.md) gave 0 to 5%. Here the heap grows quickly, and the faults fell from 360,000 to 8,000.
Go has no setting for this, and its mapping drops earlier advice. So a voter allocates up to 4 GiB at its start without touching them, frees them, and advises that range.
The first 256 MiB keep small pages. The runtime cannot count what fills a huge page, so the advice is withdrawn once it has mapped three quarters of `memory_limit`.
Taking the range off the limit was built first, but at the default limit that could cover only 768 MiB. The trial gave huge pages to all nodes. As built, only voters get them, since a replica should stay small.
Nothing changes where the kernel gives huge pages always or never. ([Later removed.](pages-ahead-of-the-heap.md#removed))

**Fewer parts.** An edit or a merge was cut into up to 20 parts, whose seams are written twice, even when no core was free to take them. Now there are as many as
[the crew](a-crew-for-bursts.md) has hands ready, and at least four. It gains only in overload.

Both together, as built, in three alternating pairs:

| | Before | After |
|---|---|---|
| 350 a second: CPU, ms | 19.1, 17.9, 18.4 | 15.9, 14.6, 16.6 |
| Its p99, ms | 87, 95, 86 | 91, 69, 116 |
| The largest voter, MB | 2,643; 2,623; 2,691 | 2,245; 2,277; 2,152 |
| 15 a second, on 100,000 points: p99 of about 115 commits, ms | 25, 27, 25 | 27, 26, 26 |
| Its median to confirm one row, ms | 4.4, 4.2, 4.0 | 4.2, 3.9, 4.2 |
| Its largest voter, MB | 334, 336, 386 | 352, 352, 372 |

**The CPU fell by a seventh, and no gain in the p99 is proved.** In the run with 116 ms the machine waited 4.8 s for its cores, against 0.5 or less in the others.
No run lasted a minute. Once the heap has stopped growing there are few faults to save, so the gain may then be smaller.

## What lost

One run each at 350 a second, on the machine that was still warming, where the unchanged program took 19 to 21 ms with a p99 of 87 to 127. The switches were not committed.

| | CPU, ms | p99, ms |
|---|--:|--:|
| Plain goroutines in place of the crew | 19.0 | 87 |
| No helpers, and no parts | 15.4 | 166 |
| `cpus = 8`, earlier in the warming | 18.6 | 436 |

## What stands in the way

With no work shared at all the origin still took 15.4 ms, of which page faults are about 3. So **some 12 ms are the work itself,** and no tuning of the runtime reaches 5.
With about 5 ms on each other node a changeset costs 35 to 40, so five nodes on 32 cores end under 900 a second even if no core is ever idle.
The next gain must come from making fewer nodes: a merge or a replay builds, encodes and hashes again the leaves that a branch has just built. Why entries took up to 133 ms through the group was not traced.
