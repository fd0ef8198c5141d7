# The guard of memory leaves a commit's outcome unknown

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** Near `memory_limit`, commits ended with error 1180 where a refusal would have done. So did a `DROP DATABASE` of 300,000 branches, and one commit of the main job on starved cores, which had landed.

**Cause.** The guard stopped statements that had already proposed their write. That freed nothing, since the entry went on without them.

**Fix.** A statement is spared while it proposes, at a voter or from a follower. Before that it is stopped as any other, with error 3170.

**Test.** `TestAWriteThatIsBeingProposedIsNotStoppedForMemory` in `internal/sql/server`, seen to fail without the fix.

**Cost.** Two uses of a lock for each commit. Packing a commit's chunks is a part of proposing, and so is no longer stopped.
