# A leader whose links grow slowly late stops all sound voters and replicas

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of availability, at 9cc68fa.

**How it showed.** From a delay of 1.5 s the two sound voters refused every write and read, and no election came.

**Cause.** Heartbeats that are late by degrees are never 500 ms apart, and only silence began an election.

**Fix.** Every voter times its links. One that would hear from a majority much sooner than the leader stands for
election. See [a slow leader](../a-slow-leader.md).

**Test.** `TestSimulation` and `TestANarrowLeaderIsReplacedOnce` in `internal/primary/consensus`. The planted bug "keep
a slow leader" takes the fix out, and is caught.

**Cost.** Five pulses a second on each link between voters, in new fields that 9cc68fa ignores. A takeover ends a term,
as any election does.
