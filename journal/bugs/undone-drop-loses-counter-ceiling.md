# After an undone DROP DATABASE, a promotion gives AUTO_INCREMENT values again

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of the code, and then a script on real processes, at 66ac8b7.

**How it showed.** A value that was given after the undo was given again after a promotion.

**Cause.** The drop deleted the ceilings of the counters, which lived on, and the undo did not bring them back.

**Fix.** It brings back the last ceiling of each.

**Test.** `TestADatabaseComesBackWithTheLastCeilingsOfItsCounters` in `internal/dolt/undo/races_test.go`. It was seen to
fail without the fix.

**Cost.** None.
