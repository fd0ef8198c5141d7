# Data crosses a full link more often than it must, while reads wait for it

- **Grade:** 3
- **State:** open

**Found by** the simulator, in [unreleased work](../unreleased/81774e5b/behind-a-full-line.md), and by storms behind a line of 1 MB a second.

**How it showed.** A read of megabytes that the region lacked took over 15 s. When a relay and its replicas return together, the link carries the bytes of 14 commits for 8.

**Cause.** The relay passes up its replicas' requests while its own copy is bringing the same chunks. It also takes from afar what its replicas have.
Even one copy can take longer than a client waits.

**Fix.** None yet. The unreleased work made such requests wait for the relay's own fill.

**Test.** The expected failure `TestReplicasFillTheirGapsFromTheCopyThatTheirRelayIsTaking`.
