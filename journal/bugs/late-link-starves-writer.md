# With a late link to the leader, autocommit statements at a voter clash with 1213

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** model-run reading of the mend of a slow leader, and then a script on real processes, at a88802a. In 9cc68fa
such a statement waited until the other writers stopped.

**How it showed.** A statement ran 64 times without the branch's turn, and then gave the clash to its client.

**Cause.** A voter did not ask the leader for a turn while Raft's messages went round their link. That is also the
likely cause of one failure of `TestALeaderWritesForAnotherVoterOnlyInTheTermItWasAsked` on a starved machine. And the
connection for asking had 1 s to be dialled, which a late link never met.

**Fix.** A voter always asks. The dial has 3 s, though no question waits for more than 1 s of that, and the connection
then allows for its delay.

**Test.** `TestAVoterThatIsFarFromTheLeaderCanAskIt` in `internal/primary/progress_test.go`, seen to fail with the short
dial.

**Cost.** While the far voter has the turn, the other writers of the branch wait for its round trips: up to 1.5 s with
600 ms each way. A link whose dial takes over 3 s still gets no turn.

**Tries that failed.** Asking in spite of the detour was not enough: the script failed until the dial had longer.
