# A copy took twelve times the room of its source, so an emptied voter never fitted again

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of small disks, at 49fb151c.

**How it showed.** After 60 scattered updates of 1,200 rows, a store of 23 MB copied as 284 MB.

**Cause.** A commit of over 1,024 chunks goes through a stage, and stages stored every chunk whole.

**Fix.** [Edits become deltas as a stage is admitted](../deltas-at-admission.md), whatever filled it. That copy now
takes 23 MB.

**Test.** `TestAHistoryTakesTheSameRoomByEveryRoute` in `internal/store` compares five routes with following, on seeded
histories.

**Cost.** An admission reads each edited chunk and its base, compares them, and writes the delta. The disk must still
hold the stage whole until then.
