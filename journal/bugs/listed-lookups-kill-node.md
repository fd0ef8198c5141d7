# Lookups by lists of keys kill a replica

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** 250 clients each asked for 4,000 rows of 4 kB by key, and were slow to read them. A replica with twice its `memory_limit` died. [With 600 clients](lookups-of-lists-kill-node.md), two small columns did the same.

**Cause.** A lookup that sorts or has a list holds its rows until the last is read. It held fields that pointed into their leaves, so each row kept 4 kB or more. The bound was in rows, and no guard knew of the lookup.

**Fix.** Held fields are copied. From 128 KiB on they are [borrowed](../counting-memory.md#loans), as are the values of a long list, and a lookup that gets no loan is left to the planner. The guard of memory stops lookups too.
A connection no longer keeps the values of its last lookup. The script's replica now peaks at 552 MB of 1,024. It answers 17 clients, and refuses the others with error 3170.

**Test.** `TestALookupKeepsItsFieldsAndNotTheirLeaves` and `TestLargeLookupsTakeTheSlowerWayWhileOthersHaveBorrowedAll` in `internal/sql/server`, seen to fail without the fix.

**Cost.** A copy of each held field: see [the measurements](../one-oversight-for-all-statements.md#what-it-costs).
