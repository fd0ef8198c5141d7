# A full collection keeps the bytes of deleted data

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test.

**How it showed.** A text was written on one branch only, and the branch was deleted. Once it had left the log, every node ran `gc --full`.
No query could read the text any more, but it was still in every node's packs, in the primary's Raft log, and in a new `seed`.

**Cause.** A pass takes a chunk out of the index, and rewrites its pack only once over a quarter of that is garbage (`packFile.isWasteful`). A seed
takes whole packs. The Raft log is cut by its own rule, which a collection does not touch. So an erasure cannot be finished on request.

**Fix.** None yet. It needs a pass that rewrites every pack with any garbage and cuts the Raft log. Doing so in every full pass would copy
nearly the whole store to free a few bytes, and end the sharing of files with seeds, so it has to be asked for. By reading, that pass must move every pack with any garbage (`choosePacks`),
write the first segment of the log again without what was pruned, and compact the Raft log, roll it twice and zero its spare segment, which is reused unwiped.

**Test.** `TestAFullPassErasesWhatWasDeleted` in `internal/store` has the expected failure. It covers the packs, and not the Raft log.
