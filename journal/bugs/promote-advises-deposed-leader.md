# `promote` says to promote a deposed leader whose log is longer only by uncommitted writes

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes to promotion and storage, at a88802a.

**How it showed.** It refused the relay that had every confirmed change. Following its advice lost a row and revived a branch. It
came with 52c7a9d.

**Cause.** A voter's position counted all of its Raft log, and only numbers were compared.

**Fix.** Each voter's plan gives the term and index of its last Raft entry, and two voters are compared by those, as in
an election. A voter's writes in doubt do not count beside a later log, nor if its log lacks a confirmed entry that any
node shows. A deposed leader is refused while a voter with a later log has other writes. The first fix had only the
confirmed entry, and so left voter against voter to the numbers.

**Test.** `TestADeposedLeadersUncommittedWritesAreNoReasonToPromoteIt` and
`TestVotersWithWritesInDoubtAreComparedAsInAnElection` in `internal/cli/operate`, and
`TestTheLogOfADeposedLeaderYieldsToAShorterOneOfALaterTerm` in `internal/primary`. Each was seen to fail without its part.

**Cost.** One more plan at such a voter.
