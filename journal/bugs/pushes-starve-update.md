# Pushes starve a long UPDATE, and all behind it

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** A clone pushed one row every second. A 4 s `UPDATE` ran 64 times with the turn, and an insert waited for 84 s.
They now take 8.6 and 2.5 s.

**Cause.** A push took no turn.

**Fix.** A push to a contested branch sends its chunks ahead, and waits for the turn (`AwaitTurns` in `sql/vcs/turn.go`). A write
also gives up sooner: see [a turn is a lease](../a-turn-is-a-lease.md).

**Test.** `TestAPushWaitsForATurnThatIsHeld`.

**Cost.** Such a push waits, and is then mostly refused as out of date.
