# After a replica's promotion, a lagging archive loses what a late relay brings

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to promotions.

**How it showed.** The archive was behind by more than `min_history`. The relay with the deleted branches' commits came over 10 s after the
new primary's start. The floor then passed, and the archive had none of eight imports. Its status named no gap. 49fb151c loses them too, but
says so.

**Cause.** The primary stops expecting that relay, so the archive's empty answer counts as final, and ends its hold.

**Fix.** A route lists the relays from which the voter has not copied all that they have. An archive that lacks a given-up commit holds the
floor until each of them has answered it, or has left the list. Its status names the positions of those commits.

**Test.** `TestAnArchiveGetsWhatALateRelayBringsBeforeTheFloorPasses` in `test/faults`, seen to fail without the fix.

**Cost.** A list in routes, which earlier releases ignore. If such a relay is gone for good, the archive holds the floor until that is
forgotten, or its own `hold` ends. An archive that lacks such a commit reads its log up to the promotion after each start and each try.
