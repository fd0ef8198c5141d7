# A follower of a backup on trial discovers the living primaries, and stops them

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at feee727.

**How it showed.** The copy on the spare machine kept primary-1's `host`. When its relay stopped, its replica borrowed
the voter at that address, which was the living one. All three living primaries stopped until a promotion.

**Cause.** A follower [shows its head to any primary of an earlier epoch](old-primaries-go-on-writing.md), so that lost
primaries which come back stop. It did so also for one that it had only discovered.

**Fix.** An upstream that a follower does not list, and that is led in an earlier epoch, is never its parent and gets no
report or join. A real promotion's leader does not give out the lost primaries' addresses, so nothing is lost by that.

**Test.** `TestAPrimaryOfAnEarlierEpochIsToldOnlyByAFollowerThatListsIt` in
`internal/replication/protocol/fork_test.go`. Seen to fail without the fix.

**Cost.** None.
