# What was written during a voter's snapshot fills its disk, and it stays stuck

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core. 49fb151c has it.

**How it showed.** An emptied voter with 80 MB spooled 450 scattered updates during its snapshot, and applied them to the disk's last block.
It was still copying a minute after those branches were deleted.

**Cause.** [The limit on a backlog](backlog-fills-voter-for-good.md) did not apply to a spool.

**Fix.** It does. After 2 s without room the spool is dropped, and the voter goes on as one that is behind.

**Test.** `TestASpoolIsAppliedOnlyAsFarAsThereIsRoom` in `internal/primary`.

**Cost.** Such a voter may need another snapshot.
