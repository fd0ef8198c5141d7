# A slow lone primary that first meets other voters still gives the wrong past

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes. 49fb151c has it too.

**How it showed.** A lone primary wrote with a clock an hour slow, and then got two more voters. Its status named the clock, but `AS
OF` a time before a mistake showed the mistake.

**Cause.** [Only followers' clocks](lone-clock-misleads-undo.md) could put earlier entries in doubt.

**Fix.** The voter keeps in mind what it has dated alone, until other voters have agreed with its clock. If they say that it is slow,
it records the doubt.

**Test.** `TestWhatASlowClockDatedAloneIsPutInDoubtByAnAddedVoter`, seen to fail.

**Cost.** None. A primary that restarts between `voter add` and hearing the new voter is as blind as a lone one.
