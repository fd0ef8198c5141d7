# Temporary files and uploads take the last block of a node's disk

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of storage, as a lead.

**How it showed.** An `INSERT` of scattered keys on a disk of 100 MB failed only when its temporary files had taken the
last block, which a voter needs for deletes and collection.

**Cause.** Only cursors looked at the disk. The files of large writes, of pushes and of a mirror's downloads did not.

**Fix.** All four pass one check, which leaves a quarter of the disk, or 1 GB. A statement or a push fails there, and a
mirror saves no more of its download.

**Test.** `TestTemporaryFilesLeaveAVoterItsMargin` in `test/faults`, seen to fail without the fix, and
`TestAnUploadThatWouldFillTheDiskIsRefusedBeforeItsFirstByte` in `internal/dolt/remote`.

**Cost.** A large write or push is refused on a disk that has less than that free.
