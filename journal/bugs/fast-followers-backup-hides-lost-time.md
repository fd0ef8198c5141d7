# A backup from a follower with a fast clock makes `AS OF` answer for times that its restore lost

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core, with clocks moved for single processes.

**How it showed.** `AS OF` one time gave the new row before the restore, and silently the old one after it.

**Cause.** The backup said by its node's clock until when it was complete.

**Fix.** It takes the earlier of that and the primaries' time. If they do not answer within 2 s, it is complete only until its last
entry.

**Test.** `TestAFollowersFastClockDoesNotDateItsBackup` in `test/faults`, seen to fail without the fix.

**Cost.** After the restore of a backup that was made out of the primaries' reach, the quiet time since its last entry is refused too.
