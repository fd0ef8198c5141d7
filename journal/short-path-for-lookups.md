# A shorter path for lookups

**Problem.** Replicas answer with [cold CPU caches](cold-caches.md), and small cuts to that flat profile had failed. So the aim was to
leave out whole steps. By `perf`, of a replica's CPU at 208 queries a second, 20% went to opening the branch and its table, 18% to finding
rows, and 12%, spread through those, to allocation. System calls and Go's scheduler took 37%.

**Method.** As before: two clusters at once on four cores of a busy machine, swapping directories, each
`bench --binary B --data 300MB --replicas 24 --relays 2 --queries 5000 --set cpus=1 --warmup 45s --duration 25s`.
This machine ran the old build about twice as fast as the earlier one had, so compare only figures within this file.
Runs one after the other were useless: the first showed the new build 4% *worse*.

## What changed

- **No checkout for a read at a branch's head.** One cache step leads from a commit and a table's name to the table, in place of the commit,
  the root value and a working copy. Any other name, a transaction with edits, and every error take the long way, which alone reports errors.
  This step [was dropped once](direct-lookups.md), when a miss still decoded and cached all that it passed.
- **Scratch memory.** A full cache now takes a node or a table only at its second miss. The first is decompressed into pooled memory that is
  reused after the statement. Admission alone had gained nothing, since the refused node was still allocated and collected.
  The tags of refused addresses fit in the four spare bytes of a set's cache line.
- **Refs by hash.** A binary search of 40,000 refs took a dozen steps, each a miss. A table in memory now names the block, and a filter
  spares most reads the tree of recent changes: from 5.3% of the CPU to 3.2% of a smaller whole. The table takes 6 bytes a ref and is built
  when a run is written or opened: 6 MB and 50 ms for a million. In the file it would be shared, but would need a new format.
  At first it was built at a run's first read. On a relay that is the first entry, so with a million branches the p99 lag of a short run
  went from 9 ms to 126, 279 and 108. Only the benchmark at that size showed it.
- **Replies and the engine's context are used again**, and `SET @@relaychain_min_position` sets one field.
- **The program is mapped in huge pages.** A query runs a little code from each of very many pages. I had tried this only for the heap. (Later removed: 1.5 to 6% did not pay for it.)

| | Before (6606ed8) | After (fc4f93f) | |
|---|---|---|---|
| Cores of 24 cold replicas | 0.661, 0.622, 0.593 | 0.525, 0.491, 0.467 | -21% each time |
| Their private MB | 50 | 40 to 41 | |
| `--scenario reads`: points a second per core | 32,045, 31,102, 36,591 | 48,467, 47,657, 52,269 | 1.5x |
| Ranges | 18,203, 18,356, 18,482 | 31,875, 30,973, 32,963 | 1.7x |
| Index lookups | 10,784, 12,226, 9,622 | 18,415, 16,330, 17,643 | 1.6x |
| With `--uniform`: points | 25,867, 24,043, 23,570 | 40,225, 35,618, 36,840 | 1.5x |
| Ranges | 15,164, 14,018, 15,426 | 25,734, 23,899, 22,492 | 1.6x |
| Index lookups | 9,422, 7,876, 8,938 | 11,594, 13,845, 9,313 | 1.3x, and once next to nothing |

Huge pages alone gave 6, 1.5, 6, 2 and 6% in five pairs, and all the rest 18% in one. I had hoped for 40% in all: the hot loop lost a third of its
cost, and the cold one a fifth.

The danger of scratch memory is a node that outlives it. `TestDirectPathAnswersAsTheEngineDoes` now also runs with tiny caches,
and fails if either cache keeps what was read that way.

## Not kept, or not built

Percentages are of a cold replica's CPU after the change.

| Idea | Why not |
|---|---|
| Collapse the heap into huge pages too | About 3% more in one pair, for 2 MB. Go keeps mapping small pages, so it would have to be repeated on a timer |
| Write packets ourselves, past vitess | vitess is about 9%. It keeps the sequence number and the reader above TLS private, so this takes a second encoder, and either our own TLS handshake or a path that works only without TLS |
| Skip the read that returns `EAGAIN` | About 2%. Go clears a socket's readiness before each read, so a request that was sent without waiting for the last reply would hang |
| The last few allocations: the transaction, the view, the ref's name | 2 to 3% together |
| Remember a branch's table until its ref changes | It would save the 3% of finding the ref, but be the only cache whose entries can become wrong |

## What stands in the way

A cold query costs about 95 µs here, the replica's other work included. Of that, 40% is the kernel and Go's scheduler: waking, `epoll`, and a
write that on loopback also delivers the packet. Reading chunks that are not cached is 13%, searching the trees 7%, and nothing else
of ours passes 4%. Proving a change by a read is now about a quarter of what the change costs a replica.
