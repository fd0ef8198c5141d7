# Searches by place for slow clients kill a replica

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** 500 clients each asked for a window of 3,600 roads, and did not read at once. With a `memory_limit` of 512 MiB and a cap of 1 GiB, the replica died.

**Cause.** A search of the boxes gathers all its hits before the first is sent, and they keep up to 8 MiB of pages alive. That was bounded for each search, but not in sum, and no guard could stop a lookup.

**Fix.** The pages and hits are [borrowed](../counting-memory.md#loans). A search that gets no loan reads the index, which streams. The guard of memory stops lookups too. The replica now peaks at 548 MB.

**Test.** `TestALargeSearchIsLeftToTheIndexWhileOthersHaveBorrowedAll` in `internal/sql/table/boxes`, and `TestEveryWayToReadIsStoppedNearTheMemoryLimit` in `internal/sql/server`, seen to fail without the fix.

**Cost.** While large searches hold an eighth of `memory_limit`, further ones are as slow as the index.
