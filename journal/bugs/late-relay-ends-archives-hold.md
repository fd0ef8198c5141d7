# After a replica's promotion, a lagging archive loses what a late relay brings

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the fixes to promotions.

**How it showed.** The archive was behind by more than `min_history`. The relay with the deleted branches' commits came over 10 s after the
new primary's start. The floor then passed, and the archive had none of eight imports. Its status named no gap. 49fb151c loses them too, but
says so.

**Cause.** The primary stops expecting that relay, so the archive's empty answer counts as final, and ends its hold.

**Fix.** None yet. The leader could keep the floor before the promotion until each relay has been asked, and each archive has answered after
that. The archive's status should also list the given-up commits that it lacks.

**Test.** An expected failure in `TestAnArchiveGetsWhatALateRelayBringsBeforeTheFloorPasses`, in `test/faults`.

**Cost.** None.
