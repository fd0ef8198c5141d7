# A new replica asks a relay with a hung disk for its snapshot again and again

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of the operator's tools, at 9cc68fa.

**How it showed.** It stayed `copying` for minutes, beside a sound relay that it listed.

**Cause.** It did change its parent after the failure. But during the pause before the next try, the new parent was left
for sending no entries, and the two swapped until the pause ended.

**Fix.** A parent that is to give a snapshot is not expected to send entries.

**Test.** `TestAFailedSnapshotIsTriedNextAtAnotherUpstream` in `internal/replication/protocol/stuck_test.go`, seen to
fail without the fix.

**Cost.** None. The first try still takes 30 s to fail.
