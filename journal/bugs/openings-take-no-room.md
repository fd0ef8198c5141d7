# A voter's count of its room leaves out chunks that are yet to be made

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** `TestAVoterWithASmallDiskBacksOffAndRecovers`, once, before any release. It did not recur in 92 further runs of that program.

**How it showed.** A voter with a disk of 60 MB took a backlog of 120 commits, and filled its last block. It recovered only by copying its data afresh.

**Cause, by reading.** A voter takes as many entries as its room allows, less those that it has not applied. Since [entries show first](../show-first.md), up to 64
count as applied while their chunks are counted nowhere. Here that could be several MB, and the reserve was 7.5.

**Fix.** Their declared size counts as waiting for the disk.

**Test.** `TestChunksThatAreYetToBeMadeTakeAVotersRoom` in `internal/store` holds only the sum. The test above passed 60 times with the fix, which proves little at that rate.
