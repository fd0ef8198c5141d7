# A sound voter refuses a read that waited through its start, or a pause

- **Grade:** 3
- **State:** fixed

**Found by** one failure of `TestAPromotionIsRunAgainAfterAPowerLossAtAnyWrite` under the race detector.

**How it showed.** The first read at a promoted voter always took 3.0 s, and once was refused. A pause of the process gives that
refusal every time. That the failed run had one is inferred.

**Cause.** The 3.0 s are two waits that safety needs: 1 s for former members that are still configured, and 2 s for followers that
could show a rollback. The second counted against the read's 5 s. So did any time in which the process did not run: on waking, the
timer fired before the voter could finish.

**Fix.** A read's patience begins when the wait for followers is due to end. It is counted in steps of 0.25 s, and a pause of any
length costs one step. The same holds while a read waits for its majority, or for a write in flight.

**Test.** `TestAReadThatWaitsAtAVoterOutlastsAPauseOfThatVoter` in `test/faults`, seen to fail with a plain timer. The test of power
losses again demands that its first read is answered.

**Cost.** Just after a start, a read that must be refused waits up to 2 s longer.
