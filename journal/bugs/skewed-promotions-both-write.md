# Two promotions with wrong clocks both go on taking writes

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** An abandoned promotion with a fast clock ran again. The living group's replicas stopped as forks, and
both primaries confirmed writes.

**Cause.** [The clocks give the abandoned epoch the higher number](skewed-promotions-stop-newer.md). A follower that
stops at the fork has no entry of that epoch to show to the living group.

**Fix.** None yet. One `--dir` for all promotions avoids it.

**Test.** `TestAnAbandonedPromotionWithAFastClockGivesWayToALaterOne` in `internal/replication/roster` is an expected
failure.

**Cost.** None.

**Tried and failed.** Passing the higher epoch on would stop the living group, and leave only the abandoned one to take
writes. It was not built.

**Checked.** A second, model-run reading found that passing the epoch on is possible, and is no cure: it only turns this bug into
[the other](skewed-promotions-stop-newer.md). It would also let a follower that lists a backup on trial stop the living primaries. And two
groups that exchange no message cannot know of each other, whatever their clocks.
