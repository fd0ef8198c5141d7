# A stalled leader hands over although the third voter is empty or full, and all reads end

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix for a returning voter](stalled-leader-keeps-lead-from-returning-voter.md), at db68c5c7. 49fb151c hands over then too.

**How it showed.** As for [two stalled disks](stalled-leader-gives-up-all-reads.md): no node answered a read while the leader's filesystem was frozen.

**Cause.** The leader counted each voter whose disk did not hang. An empty one may not vote, and a full one takes no entry of the new term.

**Fix.** Each voter says whether it could help a new leader, which rules those out too.

**Test.** `TestALeaderWhoseDiskStallsStaysIfAnotherMayNotVote` in `internal/primary`, seen to fail without the fix.

**Cost.** None.
