# A node that replays a long backlog says that it gets none of its data

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, on a region that had missed 31,000 changes.

**How it showed.** The relay and its replicas had the problem `incomplete`, and told the operator to check disks and links, while they were catching up.

**Cause.** Progress was counted in bytes that arrive, and by the position at which the node is whole. That moves only at the end of a replay, whose bundles may all have come long before.

**Fix.** Each commit that a replay stores counts as progress.

**Test.** `TestAReplayIsProgressOnlyIfItStoresCommits`.
