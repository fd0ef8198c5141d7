# A full collection keeps the bytes of deleted data

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test.

**How it showed.** A text was written on one branch only, and the branch was deleted. Once it had left the log, every node ran `gc --full`.
No query could read the text any more, but it was still in every node's packs, in the primary's Raft log, and in a new `seed`.

**Cause.** A pass takes a chunk out of the index, and rewrites its pack only once over a quarter of that is garbage (`packFile.isWasteful`). A seed
takes whole packs. The Raft log is cut by its own rule, which a collection does not touch. So an erasure could not be finished on request.

**Fix.** `gc --full` [erases](../erasing-deleted-data.md). The full passes that a node starts by itself are as they were.

**Test.** `TestAFullCollectionErasesDeletedRowsFromEveryFile` in `test/operations`, and `erase_test.go` in `store`, `primary` and `primary/wal`.

**Cost.** `gc --full` may copy the whole store, ends its sharing of those files with seeds, and empties a partial follower's disk cache.
