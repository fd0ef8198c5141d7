# The unreleased mend of an interrupted first copy failed in CI

- **Root:** 11
- **Grade:** 3
- **State:** not repeated

**Found by** a run of the whole test suite on that work.

**How it showed.** A replica that was killed with 80% of its copy fetched all of it again.

**Cause.** Its log shows position 0 at each start and 4 at the end. So short a log is replayed, and its commit comes as a
shipment, whose stage is not saved. That was read, and not proved.

**Fix.** That mend was not taken. [m6-restarted-copy](m6-restarted-copy.md) has what was done, and what is left.

**Test.** That of m6-restarted-copy.

**Cost.** None.
