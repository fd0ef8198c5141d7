# Behind a full line

All figures are rough. Those of real processes are single runs on four cores of a busy machine. The others are from the simulator's region: twelve
replicas and their relay behind 300 kB/s.

## The problem

A model-run storm put a relay and nine replicas behind a line of 2 MB/s, wrote about 110 MB in 80 s, and kept striking the relay and the couriers. It had
119 violations of availability, and some nodes were not whole minutes later. 826f1151 had halved that, and [was taken back](../../bugs/relay-shuns-a-blameless-upstream.md).

**The limit.** The writes alone take about two thirds of the line. Whatever a courier takes while the relay is away crosses again for the relay. So a backlog is forced.
Stale nodes, and a third copy, are not.

The method was to count the line's bytes by receiver, service and kind of frame, in steps of five seconds, beside each node's position, wholeness and parent.

## Why 826f1151 failed

It was not at fault. It made more shipments, and **any** shipment on a very slow line had the relay change parents without end. A new bulk link
has 64 KiB of credit, which is 4 s at 15 kB/s. The parent's offers waited behind that, so it counted as silent. The next parent began the same part again, and a part
had up to 256 KiB. The trace has twelve changes in ten seconds, and no part completed.

| Design | Result |
|---|---|
| Arriving bulk counts as hearing from the parent, after five changes in a row | Still thrashed in most runs of one big commit: two quiet seconds reset that count |
| **The same, once three parents were left while their bulk arrived,** or while bundles come detached | 20 of 20 runs pass |
| The same, always | Not built. A paused parent would be noticed 1.5 s later on every busy link |

With parts of 16 KiB as well, the relay of the flaky test converges at 299 to 315 simulated seconds, where its line needs 260 and the limit is 381. With the old parts it was about 330.

## The other loops

Each row has a test in `sim/fullline_test.go` or `sim/region_test.go`, but for the last two.

| Cause | Before | Cure |
|---|---|---|
| Each new subscription got seconds of its backlog with the bundles attached | 8 s of lag; in the storm a relay went stale | The follower says that its line is narrow. Unlike in 826f1151, it also does when it has a gap or has been away |
| A relay passed up its replicas' fills while its own copy was bringing the same chunks | 14 commits' bytes for 8 | Such requests wait for the relay's fill: under 10.4 |
| A relay that had been paused was asked last for 30 s, so every replica asked its far spare | 5.3 copies | A region's entrance is forgiven when it is chosen: under 2.2 |
| Replicas left a deaf relay, came back during an election, and blamed the region's link | 10 s on a relay without a route | A parent that says it has no route shows nothing about the link |
| A flood of commits under 2 KiB, each on another branch, was never detached | 2.8 s after 7 s, and growing | They have a window of their own: under 1 s. One row of `main` is then read through, like the flood |
| [A download that left one source ended another's detour](../../bugs/download-ends-another-upstreams-detour.md) | stuck | |
| A returning relay pushed old bundles, which its replicas then asked of their courier, and that of afar | not whole after 20 s; a test failed in 2 of 84 runs | Unneeded pushes are refused, and a request names its position: whole in 3 s; 0 of 96 |
| Prefetches went on from a far source that the node had left. This is the likely cause of what was seen | 23 MB in 35 s | They move with the parent. Warming uses only the entrance |

| The storm, seed 13092, whose faults still differ between runs | Violations | Of those, stale | MB on the line; on a voter's disk |
|---|--:|--:|---|
| fba1b24c | 2; 28 | all | 162; 112, in the second |
| With the hint, and fills that wait | 3 | 0 | 195; 120 |
| Also the entrance and prefetches | 8 | 0 | 135; 114 |
| With all | 15 | none among the examples read | 112; 103 |

So the count of violations says little, and the 119 did not come again on these cores. Every node was whole in the end, in all five runs.

## What I got wrong

- A fill waited only while data was arriving. The lull between two copies is a few round trips, and all requests slipped through it.
- I first passed over the pushes of old bundles as local waste. They starved the courier, and so scattered the siblings.

## What is left

**The storm still fails,** in three ways.

- Replicas bear a relay whose own line is slow for up to 20 s, while a read waits 10 s for its proof. That is our choice. It dates from before entries went first, and 6 s may now do. It was not tried.
- A scan of megabytes that are not there yet shares the full line, and takes over 12 s.
- A wiped relay cannot give old entries until its copy has crossed.

A returning relay still takes from afar what its replicas have. While it does, it and the courier get half of the line each, so the replicas' data falls behind if more than half is written.
A relay that returns to a flood of one-row changes now detaches them. Its replicas were whole after 1.8 s, against 0.2.

Fast lookups still take no turns. Beside 500 clients that never pause, a change takes 16 ms on two cores. To queue each lookup would cost them throughput.

## The targets

At d092c4f7, on default settings.

| | Target | Measured |
|---|---|---|
| A burst whose backlog needs 11 s | back in 22 s, no read refused | within 10 s, none |
| One row of `main` meanwhile | 0.5 s | 0.43 s at worst |
| The only relay is down for 10 s | 2 s | 0.6 s; 1.0 s at 200 changes a second |
| Median lag beside 8; 64; 200 scans | 5; 9; 30 ms | 3.7; 2.7; 4.7 |
| A point read beside them | 1; 3; 10 ms | 1.3; 1.1; 1.5, and 1.3 on the idle node |
| Writes to another table during an `ALTER` | 0.1 s | 0.04 s at worst |
| A write on a voter beside 64 scans | 20 ms | 3.2 ms |
| Large packets are dropped at the leader | 3 s | 1.7 s |
| The link at 200 one-row changes a second | does not grow | 6.3 Mbit/s with 20 replicas, 6.5 with 40 |

Eight scans took a fifth to a half longer than at db34dfc. Turns were 2.5% of the profile, and `LIKE` 61%. With a short cut for ASCII they take 4.1 and 6.3 s, against 7.3 and 6.7.
