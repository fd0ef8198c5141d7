# Data crosses a full link more often than it must, while reads wait for it

- **Grade:** 3
- **State:** fixed

**Found by** the simulator, in [unreleased work](../unreleased/81774e5b/behind-a-full-line.md), and by storms behind a line of 1 MB a second.

**How it showed.** A read of megabytes that the region lacked took over 15 s. When a relay and its replicas returned together, the link carried the bytes of 14 commits for 8.

**Cause.** The relay passed up its replicas' requests while its own copy was bringing the same chunks.

**Fix.** A replica marks the requests of a fill that it sends to its region's only entrance. These wait there while that node's own
fill is getting data. A query's requests never wait. The link now carries under 10.4 commits for the 8.

**Test.** `TestReplicasFillTheirGapsFromTheCopyThatTheirRelayIsTaking` in the simulator, which failed before.

**Cost.** If the relay's fill gets no data, each such request is passed up a second later.

**Limit.** A read of data that the region lacks takes at least as long as the link needs for one copy. A returning relay takes
its own copy from afar, even if its replicas have the data.
