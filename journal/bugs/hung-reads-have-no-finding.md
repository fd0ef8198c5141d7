# The status names no relay whose reads hang

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model-run check of clients' records under faults, at 9cc68fa.

**How it showed.** A relay's disk was frozen. Its replicas' cold reads went to another relay, and the status had no finding.

**Cause.** Only errors of a disk were reported, and one that hangs gives none.

**Fix.** A node reports `disk` once a read of one chunk for another node has taken 5 s.

**Test.** `TestANodeKnowsThatItsDiskHangs` in `internal/replication/transfer`.

**Cost.** One look at the clock for each chunk that is served by hash. A hang shows only once somebody has asked for such a chunk.
