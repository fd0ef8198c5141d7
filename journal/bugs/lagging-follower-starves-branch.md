# The sessions of a lagging follower starve a branch

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** Twelve sessions at a follower that lagged by 2.5 s each held a turn for 2 s in vain, so a writer at the primary
waited for 22 s. It now waits for under 0.1 s.

**Cause.** Lag was judged for each line, and only after the turn was given.

**Fix.** A follower that lacks what the voter had 2 s ago gets no turn, and one of its sessions at most is in a branch's queue:
see [a turn is a lease](../a-turn-is-a-lease.md).

**Test.** `TestALaggingFollowerWritesWithoutATurnUntilItLoses` and `TestAFollowerLagsOnceItLacksWhatTheVoterHadSecondsAgo`.

**Cost.** None: such a write got 1297 on a busy branch before too.
