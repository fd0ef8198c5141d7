# The Raft log's tail in memory

**Problem.** `TestTombstonesLeaveNothingBehind` renames branches two million times, and then wants each node within 64 MB of a fresh one.
The primary had once passed with 3 MB to spare. Now it stayed at 93 to 94 MB, against a bound of 89 to 90.

**It was no leak.** After 300,000 renames and after 600,000, the live heap was the same 14 MB in 72,000 objects. But those objects held
48 MB of pages, and Go's own tables had grown with a heap that reached 265 MB. In a rush the tail of the log is 32 MB by its own count. Each
entry was several small objects, in the same size classes as everything that outlives it.

| Tried | The primary afterwards |
|---|---|
| `debug.FreeOSMemory` when the tail shrinks (kept) | the same, half a minute sooner. I had taken the excess for free pages; they were in use, and nearly empty |
| Cloning the entries that survive a compaction | the same. So it is not they that pin the pages |
| Copying small entries into slabs with pages of their own (kept) | 62 MB against 78 after 400,000 renames, one run each |

With slabs the whole test passed, with 56 MB against a bound of 77. Those runs shared the machine with a fault test.

**A trap in the first version.** It put every entry in a slab, and left only large data outside. One live entry keeps its whole slab alive, and
with it the data of 511 others, of any size. So an entry of over 2 kB is not packed at all: few of those fit in the tail.

Not tried: keeping only terms and offsets in memory, and reading a lagging voter's entries from the disk. It would take the tail out of the
heap altogether, but put I/O into a core that has none, and that the simulator runs as it is.
