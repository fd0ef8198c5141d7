# A merge at a follower that lacks data stops the branch's writers

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** A merge of 200 rows, 80 ms away, kept the writers at the primary waiting for 9 to 13 s. The longest wait is now
1.6 s.

**Cause.** Its second run fetched leaves one by one, and held the turn.

**Fix.** A holder that has waited for 1.5 s in all for data gives its turns back: see [a turn is a
lease](../a-turn-is-a-lease.md).

**Test.** `TestAFollowerThatWaitsForDataLosesItsTurn` and `TestAChangeThatAlwaysLosesGivesUp`.

**Cost.** Such a merge may lose each time, and then ends with 1213. The script that shows it now takes 97 s.
