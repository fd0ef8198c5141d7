# `promote` drops the confirmed writes that follow one unfetched commit in a voter's Raft log

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** The surviving voter was still fetching a big commit. Twenty later rows were gone after its promotion,
a deleted branch was back, and the plan said nothing.

**Cause.** The replay stopped at the first entry whose chunks were missing, and ignored the error.

**Fix.** A promotion fetches what the Raft log lacks, applies all of it as a follower would, with a gap, and takes back
only the refs whose commits nobody has. The plan [rehearses the Raft log](../rehearsing-a-promotion.md), so it lists
them.

**Test.** `TestAPromotionKeepsTheWritesAfterACommitThatTheVoterLacks` in `internal/primary`, seen to fail with the fix
taken out. The script that first showed it passes.

**Cost.** None.
