# A power loss while a group grows can leave it stopped

- **Root:** 1
- **Grade:** 3
- **State:** open

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** In the simulation, while a group of two or four gained a voter.

**Cause.** The longest log may be with a learner whose promotion was not committed. It cannot stand, and no other voter
may be elected.

**Fix.** None. Ignoring that log could lose a confirmed write if another disk was rolled back, and availability is not
bought with safety.

**Test.** None: it needs a change of leader and then a power loss, both within one round of Raft, which no test here can
force.

**Cost.** None.

**Known issue.** If all primaries lose power just as a group of two or four gains a voter, it may stay stopped. Run
`promote` on the most advanced one.
