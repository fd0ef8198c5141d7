# Dolt clients never get an answer from a node whose disk hangs

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix for hung disks](../a-disk-that-hangs.md).

**How it showed.** `dolt clone`, `fetch` and `push` had not ended after 45 s, while SQL was answered at once.

**Cause.** Each begins by asking for a root, which the node saves in a file of its own, under a lock that all such calls need.

**Fix.** That write is given up after 10 s, and later ones at once. The call then fails as unavailable.

**Test.** `TestNoCallWaitsForEverToSaveItsRoot`, in `internal/dolt/remote`.

**Cost.** Such a node still cannot be cloned until its disk works. That would need the new roots kept in memory. That is [open](hung-disk-refuses-dolt-clients.md).
