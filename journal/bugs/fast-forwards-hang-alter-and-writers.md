# Fast-forwards keep an `ALTER TABLE`, and all other writers of its branch, waiting

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of racing writers, at 49fb151c.

**How it showed.** A bot edited its branch and merged it in a loop. An `ALTER` of another table held the turn and kept
losing, and writers waited for up to 15 s.

**Cause.** Fast-forwards, picks, reverts, resets and forced moves took the turn only after they had lost once.

**Fix.** A change that moves a contested ref takes its turn before it is submitted (`vcs/change.go`). A ref is
contested, on all voters, while its turn is held.

**Test.** `TestEveryMoveOfABranchWaitsForATurnThatIsHeld`.

**Cost.** On a contested branch such a change keeps the other writers waiting for one round of the group.
