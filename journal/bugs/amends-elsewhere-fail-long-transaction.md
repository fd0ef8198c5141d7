# Amends of other branches fail a long transaction at a follower

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes, on the real programs. No release had it.

**How it showed.** It outlasted `min_history`, while 1,100 branches of another database were amended. `COMMIT` got 1213, though
its branch had only moved forward.

**Cause.** The follower's own check met a gap in its log, and passed that on, though the voter still knew the moves. The group had
[forgotten](../one-check-before-a-commit.md) which refs were forced that long ago.

**Fix.** A follower that meets a gap leaves that stretch to the voter. The first guess was the reverse, that only the voter had
pruned. That can happen too, so a follower now also checks what lies below the floor (`sql/vcs/rivals.go`).

**Test.** `TestAFollowersTransactionIsCheckedByWhicheverNodeHasTheLog`.

**Cost.** Where neither knows the moves, and the group has forgotten, the transaction must still fail. The manual says so.
