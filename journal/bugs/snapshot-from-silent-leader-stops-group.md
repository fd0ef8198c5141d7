# A leader that falls silent while a voter copies from it stops the group for 50 s

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the stated limits, at 34803198. 49fb151c has it too.

**How it showed.** The leader was paused during the copy. Another was elected at once, but the first write landed after 50 s, and the relay was stale from 30 s.

**Cause.** The snapshot stayed with its source until the transfer's own patience ran out.

**Fix.** That of [a stalled leader](snapshot-from-stalled-leader-stops-group.md). In the case that showed the bug a write now lands after 2 s.

**Test.** That of the other bug.

**Cost.** That of the other fix.
