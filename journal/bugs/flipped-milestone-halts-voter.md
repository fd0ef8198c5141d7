# One flipped bit in the milestone halts a sound voter

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of damaged files, at 49fb151c.

**How it showed.** The epoch in `relaychain.toml.reached` read 1 for 0. The voter stopped, but still took the lead, and a restarted replica then could not serve.

**Cause.** The file had no checksum, and the core was not told of the halt.

**Fix.** The file has a checksum, and one that fails it counts as lost. An older file without one is read, unless it gives the voter's own group another epoch. A voter that has halted for old data does not lead.

**Test.** `TestNoFlippedBitGivesAnotherMilestone` in `internal/primary/milestone`; `TestAVoterGoesOnIfItsMilestoneHasAnotherEpochForTheSameGroup` and `TestAVoterThatHasStoppedForItsOldDataDoesNotLead` in `internal/primary`.

**Cost.** Three more fields in the file, which earlier releases ignore.
