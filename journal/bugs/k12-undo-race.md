# A copy of a bad branch outlasts the undo that it preceded

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of history and the change feed, at 9cc68fa.

**How it showed.** A bot copied a branch while it was being undone. Both succeeded, and the copy stayed.

**Cause.** The entry expected only the refs in its plan.

**Fix.** It also watches a digest of all refs that the pattern selects, and is planned again if that has changed.

**Test.** `TestAnUndoTakesACopyThatWasMadeJustBeforeIt` in `internal/dolt/undo/races_test.go`. It was seen to fail
without the fix.

**Cost.** A new kind of command. It is used once all voters know it, and until then an undo has no watch. The voters
read the refs that the pattern may match.
