# A primary whose store cannot write takes writes until it chokes, and then all reads stop

- **Root:** 1
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** Out of inodes, it confirmed about 1,100 writes and then gave no reads or proofs.

**Cause.** Its room was judged by free blocks alone.

**Fix.** A voter whose store is failing says that it has no room, so writes get 1297 before they enter the Raft log.

**Test.** `TestAVoterWhoseStoreCannotWriteRefusesWritesAndGoesOnReading` in `internal/primary`, seen to fail with the
fix taken out. The script that first showed it passes.

**Cost.** None.
