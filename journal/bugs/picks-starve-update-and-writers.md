# Cherry-picks starve an autocommit `UPDATE`, and the writers behind it

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of racing writers, at 49fb151c.

**How it showed.** Beside ten picks a second, an `UPDATE` that takes 1 s ran for 21 s and got error 1213.

**Cause.** Fast-forwards, picks, reverts, resets and forced moves took the turn only after they had lost once.

**Fix.** A change that moves a contested ref takes its turn before it is submitted (`vcs/change.go`). A ref is
contested, on all voters, while its turn is held.

**Test.** `TestEveryMoveOfABranchWaitsForATurnThatIsHeld`.

**Cost.** On a contested branch such a change keeps the other writers waiting for one round of the group.
