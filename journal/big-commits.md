# Big commits go ahead of their entry

**Problem.** There is one log, applied in order. If an import takes its position and its chunks are then copied hop by hop, every small
edit after it waits for that copy on every hop.

**Choice.** The origin lists the import's roots in the route that flows down. Each follower copies what they reach from its upstream, on
connections of their own and with fewer workers, and lists them in its own route only once it has them. Reports say who has them. The
entry is proposed when all live followers do, or when most do and the rest have had as long again, or after a wait that grows with
the size. It is the same pull that serves a first copy and a pruned chunk, so there is no second way to move data.

Without staging on followers is commit 7981a68. 6 relays and 6 replicas on a quiet 32-core machine with one disk, 50 small changes a
second, one import of 150 MB, three alternating runs.

| ms | Staged | Not staged |
|---|---|---|
| p99 lag of small changes, quiet | 6.5, 6.9, 8.0 | 6.8, 6.8, 7.1 |
| The same during the import | 81, 39, 42 | 1,215, 1,155, 1,401 |
| The commit alone, p99 over the whole run | 28, 10, 11 | 62, 33, 42 |
| The import, to the last replica | 4,300, 4,380, 5,070 | 3,450, 3,550, 4,020 |

Staging makes small changes 15 to 33 times quicker during an import, and the import itself a quarter slower. What is left, five to twelve
times the quiet figure, comes with fifteen nodes writing the import to one disk, which the Raft log has to sync to as well.

**Different from the first design.** Staged chunks were to be kept apart and not count as present until their entry. Here a follower
admits them, whole, under a lease. "Having a chunk means having everything under it" still holds, since admission is one step, and a
relay can then serve them downstream as it serves any chunk.
