# A second run that waits for a named lock stops all writers of its branch

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** An `UPDATE ... AND GET_LOCK(..., -1)` ran again and waited. The lock's holder then wrote, and both
hung, with every other writer of the branch.

**Cause.** A second run holds the branch's turn.

**Fix.** Before it waits, a run gives up its turns, and the locks that only an earlier run took. Turns are also given up
before a result is sent.

**Test.** `TestASecondRunThatWaitsForANamedLockKeepsNoWriterWaiting`.

**Cost.** The statement may need a third run.
