# A follower's write lands on a stale read of another database when its line breaks

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** Two statements that each book a seat unless another database has it both booked it, if the follower's line
broke in flight or it lagged by over 2 s.

**Cause.** Only turns guarded the other database. A voter dropped them in silence, and the follower sent its write all the same.

**Fix.** That of [the handover](handover-lands-stale-read.md).

**Test.** `TestAtAFollower/TestAWriteExpectsWhatItReadOfAnotherDatabase`, and the lost turns of
`TestHistoriesThroughEveryWayToLandAreSerial`.

**Cost.** None besides.
