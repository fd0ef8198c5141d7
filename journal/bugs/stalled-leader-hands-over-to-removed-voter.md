# A leader whose disk stalls during a `voter remove` keeps the lead

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the stated limits, at 34803198. 49fb151c has it too.

**How it showed.** The frozen one of five voters still led after 30 s, and no further change of voters passed.

**Cause.** It never applied the removal, and went on choosing the removed voter as its heir. That one said that it was fit, but might not stand.

**Fix.** Only a member says that it is fit.

**Test.** `TestALeaderWhoseDiskStallsPassesOverAnHeirThatWasRemovedMeanwhile` in `internal/primary`, seen to fail without the fix.

**Cost.** None.
