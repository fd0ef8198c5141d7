# Replicas that cannot serve each other go on waiting for their couriers

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [near couriers](../near-couriers.md), before any release had them carry every record.

**How it showed.** A simulated relay had 14 replicas and room for them all, and got four commits of 100 kB a second.

| Between the replicas | The last replica's lag before | Now, in 20 orders |
|---|---|---|
| A firewall drops all packets | 2 s, again and again, in 2 orders of 4 | at most 1 s, and mostly none |
| Links of 100 kB/s | 2.4 to 8 s for good, and 11 s in one order of four | a median of 0.75 to 1.25 s, and at worst 1.75 to 5 s |

No answer was wrong.

**Cause.** The patience with a near courier doubles up to 2 s, since a full uplink at the relay makes all couriers late. It doubled as well for couriers that
never answered, so each try after a pause cost that much. And only far siblings were told how far their courier had come. A near replica could thus not tell
a courier that is late from one that passes on too slowly, and went from one to the next without end.

**Fix.** A replica that has found itself cut off gives a courier 100 ms to answer. Near replicas are told their courier's position too. One that is not busy
takes its own copy after three couriers have each kept it 0.7 s from what they had. A full uplink does not set that off, since the couriers then lack the entries too.

**What is left.** Each replica learns this for itself, and tries again after 4 s to a minute, which costs the worst lags above. A first version of the test
allowed no lag over 3.5 s, and failed in one order of six. To go alone at the first slow courier would shorten them, but replicas that return from a stall might then all load the relay. That was not tried.

**Test.** In `internal/verify/sim`, `TestReplicasWithNarrowLinksToEachOtherTakeTheirOwnCopies` and `TestReplicasThatAreWalledOffFromEachOtherTryACourierOnlyBriefly`.
In `protocol`, `TestAReplicaThatWasCutOffBearsOnlyWithANearCourierThatHasAnswered`.
