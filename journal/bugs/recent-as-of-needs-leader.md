# `AS OF` a time of the last minute hangs 20 s and fails on a replica while the primaries are away

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at a1fe782. No release had it.

**How it showed.** A replica had a proof from 8 s after the time, and answered other reads. `AS OF` that time gave 1297
after 20 s.

**Cause.** The [wait for landing writes](as-of-time-changes-later.md) made every such read need the leader, and had a
timeout of its own.

**Fix.** The read ends when the question fails: after 5 s of errors, or 10 s of silence. A node needs no leader for a
time that a later entry or an earlier answer covers. Letting the node's proofs decide for other times was tried and undone: a
check of that fix saw the answer change after disks had stalled.

**Test.** `TestAsOfATimeNeedsNoLeaderOnlyOnceTheWritesOfThatTimeAreKnownToHaveLanded` in `internal/sql/server/astime_test.go`.

**Cost.** A node that is cut off gives 1297 after 5 s for a time after its last entry, where 9cc68fa gave an answer that could change.
