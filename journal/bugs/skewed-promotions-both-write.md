# Two promotions with wrong clocks both go on taking writes

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** An abandoned promotion with a fast clock ran again. The living group's replicas stopped as forks, and
both primaries confirmed writes.

**Cause.** [The clocks give the abandoned epoch the higher number](skewed-promotions-stop-newer.md). A follower that
stops at the fork has no entry of that epoch to show to the living group.

**Fix.** After a promotion, each offer has the MAC of the sender's head. A follower that has stopped at the fork, and lists an
upstream in each of two epochs that know nothing of each other, shows the higher one's head to the lower one's primaries, which stop.
Whether the right group goes on is [the other bug](skewed-promotions-stop-newer.md). Two groups between which no follower
stands cannot know of each other, whatever their clocks.

**Test.** `TestAFollowerThatSeesARivalPromotionEndsTheWritesOfItsOwn` in `test/operations`, seen to fail without the fix.

**Cost.** 10 bytes in each offer after a promotion.

**Tried and failed.** Two wider rules were weighed. Passing on the head of any later epoch, or of an upstream that was only discovered,
would let a backup on trial stop the living primaries.
