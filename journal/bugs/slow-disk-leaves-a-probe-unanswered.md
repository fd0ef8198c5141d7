# A voter with a slow disk leaves the leader's probe unanswered

- **Grade:** 3
- **State:** fixed

**Found by** `make soak`, in one of 300 seeds of `TestSimulationWithSlowDisks` (224684492), at 4decb723.

**How it showed.** A write at a voter whose syncs took 3 s was committed, and had no answer after 4 s. Nothing was lost.

**Cause.** One append had overtaken another, so the voter rejected it, and the leader began to probe. The answer to the probe waited for the disk, although it named only a committed index.
The [early acknowledgement](../confirming-at-the-majority.md) did not help, since that index had been acknowledged before. Until the answer the leader sends only empty probes, which cannot tell of a later commit.

**Fix.** While the disk is slow, an acknowledgement of what is committed never waits for it.

**Test.** `TestAVoterWhoseDiskHangsAnswersAProbe`, in `internal/primary/consensus`. The older test of a hanging disk kept its messages in order.

**Cost.** A slow voter answers each empty append by itself.
