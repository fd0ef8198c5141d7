# A promotion keeps a write, but its position is then called lost

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to promotion and storage, at a88802a.

**How it showed.** The plan kept the log up to 4, and the row was there, but `wait 4` said that 4 was lost, and the feed had the
write again. It came with 52c7a9d.

**Cause.** The plan's rehearsal applies writes in doubt at their old positions, and the promotion after the new epoch's first
entry.

**Fix.** The plan names the last position that is known to be committed, which is the one that the promotion keeps, and
counts the writes in doubt apart. What any surviving voter knows to be committed now settles the doubt too, even if it
has not applied it, and so do the latest entries of any number of survivors.

Keeping a write in doubt at its old position was weighed and not taken. The lost majority may have confirmed another
write there, which is [i2-promoted-old-leader](i2-promoted-old-leader.md), and no survivor can tell. For the same reason
a follower that did not answer, and has such a write, stops at a fork: it mixes nothing, and the plan says so.

**Test.** `TestAPromotionKeepsThePositionThatItsPlanNames` and the `promote` helper in `internal/primary`, and
`TestAPlanTellsWritesInDoubtFromPositionsThatAreKept` and `TestTheOrderToPromoteNamesTheEntryThatThePlanCalledConfirmed` in
`internal/cli/operate`. The first and the last were seen to fail without their parts of the fix.

**Cost.** None.
