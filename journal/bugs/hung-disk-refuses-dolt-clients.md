# A node whose disk hangs refuses Dolt clients

- **Grade:** 3
- **State:** open

**Found by** reading, as the cost of [another fix](hung-disk-stops-dolt-clients.md).

**How it shows.** `dolt clone` and `fetch` fail as unavailable, while reads by SQL go on. A replica stays in the balancer meanwhile.

**Cause.** The node saves each root that it serves, before it answers.

**Fix.** None yet. New roots would have to be kept in memory, within a bound, until the disk works.

**Test.** `TestANewRootIsServedWhileTheDiskHangs` in `internal/dolt/remote` has the expected failure. It holds up the store of roots, and runs no client.
