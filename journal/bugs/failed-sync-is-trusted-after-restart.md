# A record of the Raft log whose sync failed is trusted after a restart

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 62e3f35c.

**How it showed.** On ext4, an only primary's sync failed. It was restarted, confirmed a write, and lost its page cache. It then refused to start, since its log had a hole.

**Cause.** Linux holds pages as clean once it has failed to write them. The start read the record from those pages and synced them, which did nothing.

**Fix.** A start writes the last frame again. [The audit of all other syncs](../failed-syncs.md) found four more of the kind, besides [the spool's](spool-forgets-failed-write-back.md):
the name of a new segment, chunks that the store had replayed and could not write again, the name of a seed's directory, and `raft/STARTED`.

**Test.** In `internal/primary/wal`, the seeded `TestNoFailedSyncIsTrustedAfterARestart` and `TestASegmentWhoseNameFailedToSyncKeepsItsLaterRecords`. In `internal/store`,
`TestChunksThatAStartCouldNotWriteAgainAwaitSyncAdmitted` and `TestASeedIsDurableAlthoughAnEarlierTryFailedToSyncItsName`. Each was seen to fail without its fix.
`TestASmallFileNeverHasContentThatFailedToSync` in `internal/base/disk` covers the function that now writes `raft/STARTED`.

**Cost.** One write and three syncs at each start. A voter does not start while its disk fails that write.
