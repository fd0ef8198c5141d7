# A replica that caught up late stored its backlog at five times the size

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of small disks, at 49fb151c.

**How it showed.** A replica was away for 15 s of scattered updates. It then stayed full on a disk of which its twin
used under half.

**Cause.** Detached bundles went through a stage, which stored every chunk whole.

**Fix.** Each detached bundle is stored as if it had come with its entry. Only one that lacks something goes to the
stage, and [that keeps deltas too](../deltas-at-admission.md). Both replicas now hold 145 MB.

**Test.** `TestAHistoryTakesTheSameRoomByEveryRoute` in `internal/store`.

**Cost.** A bundle that lacks something is unpacked twice.
