# A broken link reads as a missing chunk

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, which traced the rare failure of `TestALongPullOutlastsItsConnections`.

**How it showed.** Connections to a sound upstream were reset under load. Once in some hundred resets a read failed at once, with "chunk is missing".
A promotion and an archive ask in the same way, and would have given up commits that the source had.

**Cause.** When a send failed, the session's context ended while its reader still had frames. It dropped each of those at random, and read on.
If it dropped the chunks and delivered "done", the load concluded that the source lacked them.

**Fix.** The reader stops at the first frame that it drops. So a caller sees a prefix of the answer, and then the session's failure.

**Test.** `TestASessionThatHasEndedGivesNoEndOfAnAnswerWithoutItsChunks`, in `internal/replication/transfer`.

**Cost.** None.
