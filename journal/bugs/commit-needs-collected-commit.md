# A long transaction fails with "chunk is missing" after a reset and a collection

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the [check for rows that were changed back](../rows-that-were-changed-back.md), on three voters.

**How it showed.** While a transaction was open, another voter reset, forced or amended its branch. With `min_history = "2s"` the
discarded commits were collected. `COMMIT` then got error 1105 in 20 of 90 cases, of which 16 had no clash.
And once any part of the log since a transaction began was pruned, it missed a later change that a reset had undone.

**Cause.** A voter's index of moves outlives the log, and so named commits that were gone. And at a gap in the log, the check
dropped the moves that were left.

**Fix.** A move whose chunks are gone counts as a gap, for which the branch's commits stand in. The other moves are checked too.

**Test.** `TestATransactionClashesWithACollectedCommit` and `TestAResetClashesAfterAnOlderPartOfTheLogIsPruned`. Both failed before.

**Cost.** After a gap, a move that is left is checked twice, the second time by its remembered keys.

**Changed later.** Nothing can tell which rows a collected commit changed, so a transaction that has missed one now gets 1213:
see [one check before a commit](../one-check-before-a-commit.md).
