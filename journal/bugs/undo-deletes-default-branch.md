# An undo deletes a branch that has just become the default

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of the code, and then a script on real processes, at 66ac8b7.

**How it showed.** The bare name of the database then gave error 1049.

**Cause.** The entry had no condition on the choice of the default.

**Fix.** It watches that too.

**Test.** `TestAnUndoLeavesADefaultBranch` in `internal/dolt/undo/races_test.go`. It was seen to fail without the fix.

**Cost.** A new kind of command. It is used once all voters know it, and until then an undo has no watch. The voters
read the refs that the pattern may match.
