# A follower does less

**Problem.** Once merges no longer held the origin back, the next limit was a follower's flush. Its one goroutine was over 90% busy at 670 to 910 changesets a second.

**Method.** A throw-away program replayed a real log into a copy of the store as it was before, in the way that a relay does and as fast as it could. The log had 1,800 changesets of the `changesets` scenario with their merges,
on 600,000 points. A changeset made 109 chunks. The five cores were on a busy machine, where all work costs about half as much again as on a quiet one. Cells list runs, which alternated.

| Change | Changesets a second | CPU for one, ms | Allocated, kB |
|---|---|---|---|
| None | 488, 489 | 5.57, 5.64 | 1,205 |
| The flush encodes in lanes | 686, 661, 680 | 5.33, 5.49, 5.34 | 1,210 |
| Deltas are written in reused memory. A buffer on the stack had escaped to the heap | 694 | 5.06 | 988 |

## Lanes

The form of a record depends only on that of the chunk which it edits. So a flush deals chains of edits into lanes, up to four cores encode those, and one appends the records in their old order.
The packs are the same whatever the lanes, which a test checks. The tests of power loss and of wrong bits run with lanes of one chunk. A flush of up to 64 chunks has one lane, and wakes nobody.
