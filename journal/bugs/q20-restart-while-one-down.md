# With one voter of three down, a restart of another stops the group

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model-run review of the design, and then a script, at 9cc68fa.

**How it showed.** Two voters ran with sound disks, and took no write until the third was back.

**Cause.** [A disk cannot tell that it is old](../a-disk-cannot-tell-it-is-old.md), so a voter that has started asks all the
others what it may have forgotten.

**Fix.** A voter that is told to stop leaves its term and the end of its log with one other voter. Its next run takes those in
place of the missing answer, even on an old disk. The script passes. [A farewell](../a-farewell.md) has the rules, and shows
that there is no fix for a crash.

An independent, model-run test then showed that the probes of a fourth primary without a vote make the witness forget. The witness now
passes over such a node, unless it claims to lead or asks for votes, and never gives it the farewell. It can commit nothing with the
witness, and gains a vote only by an entry that the witness commits with one of the other two. 2,000 seeds of clean stops pass.

**Test.** `TestTwoPrimariesOfThreeAreRestartedInTurnWhileTheThirdIsDown` in `test/operations`, and `farewell_test.go` in
`internal/primary/consensus`, of which `TestAFarewellOutlastsTheProbesOfAPrimaryWithoutAVote` was seen to fail without that part.
`TestAVoterThatCrashesWhileAnotherIsDownWaitsForTheThird` in `restart_test.go` beside it has the
crash as an expected failure.

**Cost.** Two new messages between voters, which an earlier release ignores. A primary's stop takes two round trips more, and
3 s more if the others are connected and do not reply.

A crash in place of the restart is [another bug, which is open](crash-while-one-down.md).
