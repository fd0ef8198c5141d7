# A disk that hangs

**The problem.** A frozen filesystem or a dead device gives no error, and nothing interrupts a call to it. Since voters
[confirm at the majority](confirming-at-the-majority.md), one with such a disk keeps up from memory, and so passed every check of health.
Six scripts of an independent, model-run test showed it: no finding, a voter that stayed in the balancer and swallowed large writes, a follower that stayed with it, and cold reads that never ended.
The one detector timed only the Raft log's write, in the core, and only turns asked it.

**The rule.** `disk.Watch` knows the age of the oldest write or sync under the data directory. The store owns it on every role, and the status, `/readyz`, turns, the lead and uplinks all ask it.

## How to know

| Option | Verdict |
|---|---|
| Keep the core's timer, and add one for the store's flush | Not built. Spills, spools and merges write too, and a follower has no core |
| Time every call, in a wrapper of the filesystem | Chosen. The simulator's disks get it too |
| A synced probe each second | Not built. 240 replicas on one machine would add as many syncs a second to those that matter |
| An unsynced byte each second | Chosen, beside the wrapper. It blocks wherever a temporary file or the cache would, and finds a frozen disk before the first write does. It does not find a dead device behind an idle node |

One threshold did not do. Others must not wait for a turn for more than about 2 s, but a busy disk takes that long now and then, and must not move the lead or leave the balancer for it.
A disk that is [only slow](bugs/stuck-disk-keeps-turn.md) still gets twice its slowest call. That is now forgotten after a minute or two; before, one freeze cost every later one 10 s.

The watch's word does not bar a voter from an election. One long sync of a merge could be true of all voters at once, while their logs still take votes.

## How to end a write

| Option | Verdict |
|---|---|
| Refuse all writes at such a voter | Not built. Small ones need only a majority's disks, and work |
| Refuse large ones at their start | Not enough: the first to meet the hang is already in the kernel |
| Give up any write of the store after 10 s | Not built. A flush or a copy on a crowded disk would begin again for ever |
| A goroutine for each chunk that a client puts | Not built. The one that hangs holds the stage's lock, so its siblings would hang in reads |
| A goroutine for each write of a client's files, which the caller can leave | Chosen, for stages and temporary files. A write is 256 kB, the file's failure is final, and locks unwind as after any error |

A shipment is left as a whole, since it shares the store's flush. Its files go once the disk works.

## The cache

A read wrote its chunk to the cache before it returned. One goroutine now does that, from a queue of 4 MB that reads also see. When the queue is full, a reader waits only while the disk has moved in the last 100 ms.

## Cost

Three alternate runs on four cores of a shared machine. The differences of the commits are within the noise.

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkCommit`, 3 voters, 1 writer: commits a second | 928, 1,008, 1,087 | 784, 1,131, 1,156 |
| The same, 16 writers | 3,754, 3,660, 4,266 | 3,678, 3,834, 3,742 |
| The same, 64 writers | 4,167, 4,894, 5,174 | 4,576, 4,577, 4,636 |
| `BenchmarkKeep` of the cache: µs for a chunk, once its queue is full | 7.2, 7.3, 7.4 | 8.8, 7.9, 7.8 |

The goroutine for each 256 kB of a large write was not measured.

## What is left

- A read that needs the disk itself still waits for it, if the device hangs for reads too. It then [has a finding](bugs/hung-reads-have-no-finding.md) only if another node asked.
- A large write at a voter whose disk takes over 10 s for one call now fails, where it might have landed later.
