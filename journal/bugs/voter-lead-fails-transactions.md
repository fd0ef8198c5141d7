# `voter lead` fails transactions that have just begun at the old leader

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of distant primaries, at 49fb151c.

**How it showed.** With five voters in three regions, about 4 in 10 moves to a near voter gave some transaction error
1297.

**Cause.** The near heir stood before the far voters had answered the transaction's read round. That round then ended in
the next term, and could not show that the view had been current.

**Fix.** A leader that is asked to hand over first lets its open rounds be confirmed, and gives no further premise
(`consensus/reads.go`). A transaction whose view was behind takes a new one if it has been shown nothing.

**Test.** `TestALeaderHandsOverOnlyOnceItsOpenReadsAreConfirmed` and
`TestAViewThatWasBehindIsTakenAgainIfNothingWasShownOfIt`.

**Cost.** A handover begins up to a round trip and a tick later, and at most 1 s. Writes go on meanwhile.
