# With the primary down, a table lock at a replica fails if another connection of its program reads

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of read locks, at 5c7f5da7. It is a regression: 49fb151c passes, with no wait.

**How it showed.** At a replica within `max_staleness`, `LOCK TABLES t READ` took 5 s. The holder read `t`, a pooled connection read another table in autocommit,
and `UNLOCK TABLES` got error 1213.

**Cause.** Since a17fefde, `mayHaveMissedWorkers` heeds `usedByProgram` for table locks. `tellLockWatches` sets that for a read of any table at the lock's
position, and in an outage every read is at that position.

**Fix.** None was tried.

**Test.** The expected failure `TestATableLockThatALeaderMissedEndsWellAfterItsProgramReadsAnotherTable`. Two elections stand in for the outage, so it does not
cover the wait.
