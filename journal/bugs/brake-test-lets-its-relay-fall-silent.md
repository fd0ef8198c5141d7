# The test of the brake fails now and then

- **Grade:** 3
- **State:** fixed

**Found by** a run of the whole CI on a busy machine.

**How it showed.** `TestTheBrakeOfAnyVoterEngagesForARelayThatCannotKeepUp` once gave up waiting for the brake.

**Cause.** This was inferred by reading, and not repeated. The test's stand-in for a relay reported only after every four writes. Four
braked writes can take so long that the relay counts as silent, and the brake rightly lets go of a silent relay. A real relay reports
by the clock.

**Fix.** The test was wrong, and not the system. Its relay now reports after each write, and still stores one of four. A model-run
reading, apart from the author, found it as strict.

**Test.** That test, which then passed 20 runs of 20.

**Cost.** None.
