# An abandoned promotion with a fast clock stops the later one

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** When the abandoned node ran again, the living group stopped. The abandoned one took writes, lacked a
confirmed row and showed a deleted branch.

**Cause.** Two promotions that have no directory and no node in common are ordered by their clocks.

**Fix.** None yet. One `--dir` for all promotions avoids it.

**Test.** `TestAnAbandonedPromotionWithAFastClockGivesWayToALaterOne` in `internal/replication/roster` is an expected
failure.

**Cost.** None.

**Tried and failed.** Three rules were weighed, and none built. Stopping both groups lets one stray replica stop
production. Stopping a group whose epoch is ahead of its own clock misses a clock that is still fast, or a return after
that time has passed. It also hits the cure, since a promotion above the abandoned epoch is ahead of the clock too, and
any stray follower would stop it. Preferring the group with the later writes favours whichever a client reached last.

**Checked.** A second, model-run reading found that no fix exists. [Two runs](q41-skewed-clocks-order-epochs.md) give both nodes the same
inputs, so the same bytes in any format, with the promotions in opposite orders. To stop one group is wrong in one of them. To stop both
lets any abandoned node stop a living group whose clocks are all right, and to stop neither leaves a replaced primary writing.
