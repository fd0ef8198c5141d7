# `voter add` ends the wait of a primary that was put back from a copy, and positions are used twice

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 34803198. 49fb151c has it too.

**How it showed.** A lone primary was put back from a copy, and rightly waited for its followers. After `voter add` it served: a
confirmed row was gone, and a deleted branch was back.

**Cause.** The wait goes by what the members say of their disks. Writes were held during it, but changes of members were not, and the
new member's disk was no copy.

Emptying two of three such copies in turn did the same.

**Fix.** A change of members waits for the hearing, as a write does. A voter that starts empty counts as a copy until the hearing is over,
also across a restart.

**Test.** `TestMembersChangeOnlyOnceTheGroupHasHeardItsFollowers`, and `TestEmptyingCopiesOfPrimariesDoesNotEndTheirWait`. Both were seen to fail.

**Cost.** `voter add`, `replace` and `remove` take up to 2 s longer just after a start, and are refused while the group is `unvouched`.
