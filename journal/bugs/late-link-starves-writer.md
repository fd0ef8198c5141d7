# With a late link to the leader, autocommit statements at a voter clash with 1213

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** model-run reading of the mend of a slow leader, and then a script on real processes, at a88802a. 9cc68fa
did not have it.

**How it showed.** A statement ran 64 times without the branch's turn, and then gave the clash to its client.

**Cause.** A voter did not ask the leader for a turn while Raft's messages went round their link. That could also happen
for a moment on a starved machine, which is the likely cause of one failure of
`TestALeaderWritesForAnotherVoterOnlyInTheTermItWasAsked`.

**Fix.** It always asks, as in 9cc68fa.

**Test.** The script, which failed without the fix. The condition is gone, and
`TestOnlyALinkThatCarriesNothingCountsAsCut` in `internal/primary/consensus/sim_lasting_test.go` shows that the host is
no longer told of a late link.

**Cost.** While the link is cut, a voter spends up to a second on each try to ask, until the lead has moved.
