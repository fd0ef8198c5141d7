# A voter that reaches only the leader of five cannot make a big commit

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run check of links between voters, at a2eff72.

**How it showed.** With links in a star, small writes passed on every voter. Big ones got 1297 on all but the hub.

**Cause.** A big commit must be on a majority before it is proposed, and went only over its own voter's direct links.

**Fix.** If those reach no majority, the leader pulls the commit and has the others pull it. Proposing once the leader alone has it was
weighed, but all writes would then wait for the transfer.

**Test.** `TestABigCommitLandsFromAVoterThatReachesOnlyTheLeader` in `internal/primary`, seen to fail without the fix.

**Cost.** A new service, `relaychain.onward.1`. In such a group a commit crosses two links one after the other, and the first perhaps
twice. [A later fix](detoured-voter-refuses-big-commits.md) covers a voter that does not reach the leader directly.
