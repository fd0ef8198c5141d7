# Data crosses a full link more often than it must, while reads wait for it

- **Grade:** 3
- **State:** open

**Found by** the simulator, in [unreleased work](../unreleased/81774e5b/behind-a-full-line.md), and by storms behind a line of 1 MB a second.

**How it showed.** A read of megabytes that the region lacked took over 15 s. When a relay and its replicas returned together, the link carried the bytes of 14 commits for 8.

**Cause.** The relay passed up its replicas' requests while its own copy was bringing the same chunks. It also takes from afar what its replicas have.

**Fix,** of the first cause. A replica marks the requests of a fill that it sends to its region's only entrance. These wait there while that node's own
fill is getting data. A query's requests never wait. The link now carries under 10.4 commits for the 8.

**Test.** `TestReplicasFillTheirGapsFromTheCopyThatTheirRelayIsTaking` in the simulator, which failed before.
The second cause has the expected failure `TestARelayThatReturnsTakesFromItsRegionWhatHasCrossedAlready`.
`TestAStormBehindANarrowLineLeavesSoundReplicasAvailable` judges staleness there, and not the time of a read.

**Cost.** If the relay's fill gets no data, each such request is passed up a second later.

**Left.** `TestStorm -voters 3 -line 1 -relays 1 -replicas 9 -seed 3 -duration 70s -largest 12` still fails. In one run on four cores,
2 of 32,199 reads took over 15 s, where an earlier run had 7. Both were `latest` reads, and were not traced.

In the simulator, a courier that its siblings have left keeps reading the bundles that are queued in its socket. It lagged by up to 13 s
with a `max_staleness` of 30 s, and by 6 s with one of 10 s. A `latest` read waits for that.

**Tried and failed.** That lag stayed the same when a relay that had just started turned its extra feeds off sooner, and when it also
asked for entries to go first.
