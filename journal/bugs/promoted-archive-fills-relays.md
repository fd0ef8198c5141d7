# After the promotion of an archive, every relay copies its past

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core, at 49fb151c.

**How it showed.** The floor went back to the start of the archive's log. A relay with a small disk copied that log to
its last block, and could then not prune.

**Cause.** A promotion took the start of the node's log for the floor. And a node that extended its log backwards
claimed no room for it.

**Fix.** The floor stays as high as any node that answers has heard, or as the archive noted at its last collection. Old
entries claim their room, and so leave the reserve alone.

**Test.** `TestThePromotionOfAnArchiveDoesNotTakeTheFloorBack` in `test/operations`, and
`TestAnOldLogIsNotCopiedIntoTheReserve` in `internal/store`.

**Cost.** A promoted archive prunes its past at its first collection, and no longer after `min_history`.
