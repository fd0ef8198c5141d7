# A dropped database cannot be undone once its name was used in another letter case

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of history and the change feed, at 9cc68fa.

**How it showed.** The undo was refused, as the name was spelled in two ways.

**Cause.** An entry has one spelling, and the plan took it from the changes.

**Fix.** The plan uses the spelling of the database if that exists, and otherwise the one that it had then.

**Test.** `TestAnUndoGoesBackPastAnotherSpelling` in `internal/dolt/undo/races_test.go`. It was seen to fail without the
fix.

**Cost.** None.
