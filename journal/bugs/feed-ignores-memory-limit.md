# The row feed takes a node far past its `memory_limit` when rows have large values

- **Root:** 9
- **Grade:** 2
- **State:** fixed

**Found by** a test of the Dolt connector and the change feed, model-run, at 9cc68fa.

**How it showed.** 24 consumers of a row with 16 MB took a node with a limit of 256 MiB past 1 GB.

**Cause.** That of [feed-of-large-values-kills-node](feed-of-large-values-kills-node.md).

**Fix.** The same.

**Test.** `TestAStalledConsumerOfALargeValueGivesWay` in `internal/node/httpapi/largevalues_test.go`. It was seen to
fail without the wait for room.

**Cost.** The same.
