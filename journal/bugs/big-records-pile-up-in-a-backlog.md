# Big records pile up in a backlog

- **Root:** 10
- **Grade:** 3
- **State:** fixed, and never released

**Found by** a replica with a `memory_limit` of 256 MiB, which caught up on commits of 3,000 to 7,000 scattered rows of 500,000. The figures are rough.

**How it showed.** A `GROUP BY` of 20,000 rows was stopped with error 3170, 3 times in 45. Before [records could unpack to 48 MiB](../show-first.md), none was.
But the trial was unfair, as came out later: the replica still had the cache of 512 MiB that `up` gave it. With the default 32 MiB no query was stopped, with or without the fix.

**Cause.** A step was let in while under 32 MiB was unflushed, whatever its own size. So 80 MiB could wait.

**Fix.** A step of over 8 MiB counts its own size, once as much is waiting. In three runs with the default cache, the live heap peaked at 52 to 82 MB, and not at 81 to 103.

**Cost.** The second of two such commits in a row may wait for the flush of the first. The backlog took 6 to 18% longer.

**What remains.** One record takes up to 48 MiB however low the limit is. With the oversized cache, 2 queries of 119 were still stopped.

**Test.** `TestBigStepsDoNotPassTheLimitTogether`.
