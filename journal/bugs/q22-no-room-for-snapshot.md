# A voter with no room for a snapshot never recovers by itself

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** It was only reasoned.

**Cause.** A snapshot needs room beside the old data.

**Fix.** Each voter that is ready says in its pings how much of the Raft log it has applied and saved. A voter empties
itself if three snapshots in a row filled its disk, the leader's data would fit in place of its own, all the others are
in touch, and a majority has saved up to the end of its log. That is what the operator was told to do, with a check that the
operator could not make.

**Test.** `TestAVoterWithNoRoomForASnapshotBesideItsOldDataRecovers` in `test/faults`, seen to fail without the fix, and
`TestAVoterGivesUpItsDataOnlyIfAllOthersHaveSavedIt` in `internal/primary`.

**Cost.** Such a voter has no vote until it has copied afresh. It stays out while any other is down, or most are of an
earlier release.
