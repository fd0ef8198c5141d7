# A promotion takes the floor back to the start of an archive that has restarted

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at d7880a28. It came with [the copy of the relays'
history](promoted-replica-prunes-relays.md), and is in no release.

**How it showed.** The floor went from 3063 to 0, and the new primary copied the archive's past until its disk was full.

**Cause.** The start of an archive's log counted as a possible floor. Only the archive's own word on the floor bounded that, and a
restart without a leader loses it.

**Fix.** An archive counts from the floor that it knows, or else from its own position.

**Test.** `TestAPromotionDoesNotTakeTheFloorBackToTheStartOfARestartedArchive` in `test/operations`, seen to fail without the fix.

**Cost.** None.
