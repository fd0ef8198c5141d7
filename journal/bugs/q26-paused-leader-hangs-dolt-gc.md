# A frozen leader hangs `dolt_gc()` on the source

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** a reading of the journal, and then an independent, model-run test of the Dolt connector and the change
feed, at 9cc68fa.

**How it showed.** The collection waited until the leader was resumed.

**Cause.** A download is larger than the sockets hold, and Dolt has no deadline for sending.

**Fix.** A download goes in pieces of at most 64 KiB, up to 64 at a time. Neighbours overlap by 64 bytes, so that pieces of
two journals are not joined. Another cluster has deadlines of its own, and is read as before.

**Test.** `TestEveryDownloadFitsTheSocketOfAFrozenLeader`, which was the expected failure, and
`TestPiecesOfTwoJournalsAreNotJoined`, in `internal/dolt/mirror/pieces_test.go`.

**Cost.** Up to 128 times the requests, each of which opens a SQL session in Dolt, and at most 4 MiB for each round
trip. The speed was not measured.
