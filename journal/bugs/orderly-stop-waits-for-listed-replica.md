# After an orderly stop and a reboot, the group waits for a listed replica although its only relay is back

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fix for a joined replica](orderly-stop-waits-for-gone-replica.md), at 5c7f5da7.
It came with [the wait for a follower that was in step](reboot-witnesses-lag.md). 49fb151c serves at once.

**How it showed.** A relay, a listed replica and the primary were stopped in that order, each with every write. After a reboot the primary
and the relay returned, and the group had answered nobody after 25 s. Its status names the cure, `voter vouch`.

**Cause.** `ChangesOfStep` clears `InStep` for the relay at its goodbye, although it has the head. The replica's goodbye has no way up, so
it is the only member left in step.

**Fix.** A member is not in step once a relay on its way up has said goodbye, until it reports below another parent.

**Test.** `TestAfterAnOrderlyStopAndARebootTheOnlyRelayIsWitnessEnough` and `TestNobodyBelowARelayThatHasStoppedIsAwaited` in
`internal/replication/roster`, seen to fail without the fix.

**Cost.** A snapshot does not wait for such a member if it is taken before that report.

**Tried and failed.** Keeping a member that left at the head in step was weighed. Relays that were stopped before a snapshot would then
vouch for it again.
