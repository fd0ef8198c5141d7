# `AS OF` a time of the last minute hangs 20 s and fails on a replica while the primaries are away

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at a1fe782. No release had it.

**How it showed.** A replica had a proof from 8 s after the time, and answered other reads. `AS OF` that time gave 1297
after 20 s.

**Cause.** The [wait for landing writes](as-of-time-changes-later.md) made every such read need the leader, and had a
timeout of its own.

**Fix.** The leader is asked for at most 3 s. Without an answer the node's proofs decide, as they did before. Both steps
share the 10 s that a read may wait.

**Test.** `TestAsOfATimeThatAProofCoversNeedsNoLeader` in `internal/sql/server/astime_test.go`, which fails without the
fix.

**Cost.** Such a read can still take 3 s. If disks stall and the node then loses the leader, the answer can change
later, as it could in 9cc68fa.
