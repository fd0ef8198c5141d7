# A hand-over of the lead is lost when the leader probes its heir afresh

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** the consensus simulation, when fewer acknowledgements changed what its seeds draw. The code before that failed 6 seeds of 300.

**How it showed.** The heir lost its election, and nobody led for half a second. Or the request did nothing.

**Cause.** A late refusal from a follower makes the leader forget how far that one is, by taking it out of Raft's configuration and putting it
back. That ended a hand-over to it. The leader took another entry, while the heir was already standing with a log that was now too short.
A request that came just after such a reset was dropped, as if the heir were far behind.

**Fix.** The hand-over is begun again after a reset, and a request waits until the heir's log is known. The first alone left one seed of 300.

**Test.** `TestAHandOverLosesNoCommand` in `internal/primary/consensus`, unchanged. It also passed once with 600 seeds.
