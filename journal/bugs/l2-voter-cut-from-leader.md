# A voter that is cut from the leader alone refuses all reads

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of availability, at 9cc68fa.

**How it showed.** It said that it had no majority, although it reached the third voter.

**Cause.** Raft's messages took only the direct link, and a leader with a majority never gave way.

**Fix.** Messages go round by way of another member, and a voter that reaches more of the group asks for the lead. See
[a slow leader](../a-slow-leader.md).

**Test.** `TestSimulation` and `TestAllServeThoughNoVoterReachesAllTheOthers` in `internal/primary/consensus`. The
planted bugs "take no detour" and "keep a half-cut leader" take the fix out, and are caught.

**Cost.** New kinds of message between voters. Where no voter reaches all the others, one behind a detour serves its own
clients, but no followers, and cannot take a snapshot.
