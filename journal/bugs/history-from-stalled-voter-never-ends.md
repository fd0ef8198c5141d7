# A voter that copies its old log from one whose disk stalls never becomes ready

- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run test of stalled disks, at 34803198.

**How it showed.** An emptied voter had its snapshot and was copying the log, and the disk of its source was frozen. After 100 s it was still `copying`,
although the third voter had the log. 49fb151c is ready after 9 s.

**Cause.** The old commits now come as a copy, which the source writes to its disk. A fetch leaves a stalled source only for another in its list, and this one
had a list of one. So the loop that would ask the next voter never went on. Reclaiming from a relay had the same form.

**Fix.** `obtainOld` ends such a fetch after 30 s without a commit or chunk, not counting the time of its own admission. The limit doubles each time, so a source
that is only slow still gets done. The tester's script is ready after 31 s.

**Test.** `TestAVoterLeavesASourceOfItsOldLogWhoseDiskStalls` in `internal/replication/transfer`, seen to fail without the fix.

**Cost.** A source that needs over 30 s for its first commit is asked again.
