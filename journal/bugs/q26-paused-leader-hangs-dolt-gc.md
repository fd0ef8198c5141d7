# A frozen leader hangs `dolt_gc()` on the source

- **Root:** 4
- **Grade:** 3
- **State:** open

**Found by** a reading of the journal, and then an independent, model-run test of the Dolt connector and the change feed, at
9cc68fa.

**How it showed.** The collection waited until the leader was resumed.

**Cause.** A download is larger than the sockets hold, and Dolt has no deadline for sending.

**Fix.** None yet. Downloads of at most 64 KiB would fit any socket, at 128 times the requests, each of which opens a SQL session
in Dolt.

**Test.** `TestEveryDownloadFitsTheSocketOfAFrozenLeader` in `internal/dolt/mirror/limits_test.go`, an expected failure.

**Cost.** None.

**Known issue.** If the leader freezes during a large download, `dolt_gc()` on the source waits until it is resumed or killed.
