# A power loss while a group grows can leave it stopped

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** In the simulation, while a group of two or four gained a voter.

**Cause.** The longest log may be with a learner whose promotion was not committed. It cannot stand, and no other voter
may be elected.

**Fix.** The leader holds back an append to a learner until its entries are committed, so no learner's log is ever the
latest. A member that gets uncommitted entries also gets the commit index that tells it of its vote. Ignoring the
learner's log in recovery was not taken: that could lose a confirmed write if another disk was rolled back.

**Test.** `TestAGroupThatLosesPowerAsItGrowsStartsAgain` in `internal/primary/consensus`, seen to fail without the fix.

**Cost.** A learner gets each entry one round later.
