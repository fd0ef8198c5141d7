# After the promotion of a relay, the rebuilt group cannot start from cold

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** The former voters still listed a primary that was gone, and waited for it after a restart.

**Cause.** A voter waits for each name in its file that is no former member, and a promoted follower knew no former
members.

**Fix.** The primaries that the survey names become former members. The runbook and the status of a voter that waits say
to take a name that is no member out of `voters`.

**Test.** `TestAPromotedRelayKnowsTheOtherNodes` in `test/operations`, seen to fail with the fix taken out. The script
that first showed it passes.

**Cost.** None.
