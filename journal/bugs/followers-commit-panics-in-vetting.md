# A commit at a follower got an internal error

- **Grade:** 3
- **State:** fixed

**Found by** [an independent, model-run test](../the-check-of-the-seventh-release.md), once, beside about 6,600 writes at followers that landed.

**How it shows.** A `READ COMMITTED` transaction at a replica with `accept_writes` changed two rows of a table with 12 rows and one index. After 1.1 s its `COMMIT` got error 1105:
`table acct: internal error: runtime error: index out of range [0] with length 0`. Nothing of it landed, and no node ended. One voter's disk was full, and that voter had given up the lead
two seconds before. A merge changed one of the two rows meanwhile.

**Cause.** The check of a follower's trees made an empty tree of the same layout, before it looked whether the first had been read. So a failed read became a panic. Why that read failed is not known.

**Tried.** A build that prints the stack landed 9,982 writes at followers, while the voters' disks filled and slowed, and none panicked. Reading the function found it.

**Fix.** The read's own error is returned.

**Test.** `TestVettingReportsWhicheverReadFails` in `internal/sql/table` fails each read in turn. Without the fix it gives the same message.
