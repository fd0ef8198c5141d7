# The store in parts

`store.Store` had 115 methods and seven locks, and only comments said which lock guarded which field. It now has 70, of which 42 are its interface.
The flusher, the merger and the collector each have their own lock and fields. Repairs and the account of free disk need only atomic fields. A stage already had its own lock.

| Considered | Why not |
|---|---|
| A lock of its own for the write barrier | A writer must look a chunk up and shade it in one hold, and a pass must check what is shaded and publish the hiding state in one hold. Both would still need `Store.mu`, so the barrier borrows that |
| A package for each part | All of them read the catalog and the state, which would have to be exported |
| Interfaces in place of `*store.Store` in replication | `transfer` calls 23 of its methods and `follower` 20, and they get views, stages and leases back. There is one implementation, and the simulator runs it on a disk in memory. An interface would repeat half of the store's methods |
| Deleting the crawl, its filter of repeats, the resumable stage and the admission on several cores, now that [a copy is a replay](a-copy-is-a-replay.md) | Dolt's pushes and mirrors still go through the crawl, as does every broken stream, and a saved stage is part of the stored format. What the filter and the several cores are still worth was not measured |

Three loops now use package `parallel`. One has a cost: a stage that moves to disk used to start its own goroutines to compress up to 4 MB. If its puts hold all of the shared helpers, as they can
on few cores, it now compresses alone. That was not measured.

The store did not shrink. Without its tests it went from 8,488 to 8,576 lines: 24 fewer of code and blank lines, and 112 more of comments.
