# The replicas of a returning region leave their relay, and fetch from afar what it is fetching

- **Grade:** 3
- **State:** fixed

**Found by** the developers, and traced in an independent, model-run test.

**How it showed.** A relay and four replicas missed 31,000 changes. Seconds after the link was back, the replicas went to a primary, each from its own position, and stayed for 15 s.

**Cause.** Five rules took the relay's backlog for its fault, although the replicas had the same one. A line in the log at each change of parent showed the first two.

| The replica left because | Now |
|---|---|
| The relay worked without a break, so it had an [own delay](../one-rule-for-slow-nodes.md) of 1.5 s. The replica was up to 8,000 entries behind that relay | It takes no far detour while it is catching up itself |
| The relay showed the head, and was refilling | It stays if it was away too, and lacks at least half as much. The relay says where it was last whole |
| It had used up two thirds of `max_staleness` | That time counts from the end of an outage, as it did from the node's start |
| It reached a far upstream a moment before the relay did | It gives the relay 3 s |
| During the cut it tried its relay and a far spare in turn, and was at the spare when that ended | A far upstream that is silent is not tried while no other has a way |

An outage is 5 s without any way to a leader. The guess that a replica would see that it is itself the narrow place was wrong: its measure of work without rest stayed under 0.2 s.

**What it gains.** These are single runs on four cores that were full, at 1,000 changes a second. All replicas were current after 13 s, against 36, and whole after 75 s, against 109.

**What it costs.** A relay that really is starved, or has a narrow line of its own, is borne for up to two thirds of `max_staleness` after such an outage.

**Test.** `TestARegionThatWasCutOffCatchesUpByItsRelayAlone`, `TestAReplicaBearsWithASlowRelayOnlyWhileBothCatchUp` and `TestOneCopyServesARefillingRelayAndOnlyThoseThatLackAsMuch`.
