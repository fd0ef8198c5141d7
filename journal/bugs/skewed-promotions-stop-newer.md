# An abandoned promotion with a fast clock stops the later one

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** When the abandoned node ran again, the living group stopped. The abandoned one took writes, lacked a
confirmed row and showed a deleted branch.

**Cause.** Two promotions that have no directory and no node in common are ordered by their clocks.

**Fix.** In part. A group whose epoch's number is still over a minute ahead of its clock, or of the reporting follower's, stops too when it meets a follower of an unrelated
epoch whose number is not. A promotion records the epochs that it knows of, and their followers never stop it. In the case that showed the bug both groups
now stop, and lose nothing.

It stays open once the true time has passed the number, and if no such follower with a right clock reports to the abandoned group. One `--dir` for all promotions avoids it.

**Test.** `TestAnAbandonedPromotionWhoseNumberIsAheadOfTheClockDoesNotTakeOver` in `test/operations`, and
`TestAPromotionWhoseClockIsStillFastStopsForAFollowerOfAnUnrelatedOne` in `internal/primary`, each seen to fail without its part.
`TestAnAbandonedPromotionWithAFastClockGivesWayToALaterOne` in `internal/replication/roster` has the rest as an expected failure.

**Cost.** If the living group is the one whose number is ahead, a follower of a promotion that it never knew of stops it meanwhile. So does one
whose own clock shows a time between the two numbers, since nothing says which clock is wrong. Promote it again.

**Tried and failed.** Two more rules were weighed. Always stopping both groups lets one stray replica stop
production. Preferring the group with the later writes favours whichever a client reached last.

**Checked.** A second, model-run reading found that no whole fix exists. [Two runs](q41-skewed-clocks-order-epochs.md) give both nodes the same
inputs, so the same bytes in any format, with the promotions in opposite orders. To stop one group is wrong in one of them. To stop both
lets any abandoned node stop a living group whose clocks are all right, and to stop neither leaves a replaced primary writing.
