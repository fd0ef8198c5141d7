# Of five voters, a big commit is refused if the first to have it also has a narrow link to the leader

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes.

**How it showed.** All four others had the 8 MiB within 3 s, and two had wide links to the leader. The write got error 1297 after 39 s.

**Cause.** [The first fix](narrow-link-to-leader-refuses-big-commit.md) named only the first taker, which is the maker's nearest and so
the likeliest to share its link.

**Fix.** All voters in direct reach take turns.

**Test.** `TestTheLeaderTakesAShipmentFromAnyOfFiveVoters`. It failed 6 of 6 runs without the fix, and passed 20 of 20 with it under the race
detector.

**Cost.** A turn is spent on each poor donor.

**Tried and failed.** A first test capped whole links, so that Raft's messages queued behind the chunks and the leader was sometimes
replaced as slow. It then passed without the fix, in one of two runs. With the fix it failed once, at a read on the deposed leader, which is
outside the majority that has the commit. With such a handover forced, all voters had the commit 18 to 20 s later, under the race detector on
busy cores. The test now caps each connection by itself.
