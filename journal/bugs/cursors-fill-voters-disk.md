# A reader's open cursors take a voter's room, and stop all writes

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** Thirteen cursors left 1 MB of a disk of 300 MB.

**Cause.** Cursors had only a fixed bound of 4 GiB.

**Fix.** A cursor gets error 1114 if its file would leave less than a quarter of the disk, or 1 GiB.

**Test.** `TestCursorsLeaveRoomForTheNodesData` in `internal/sql/wire`, seen to fail with the fix taken out. The script
that first showed it passes.

**Cost.** On a nearly full disk, only small results can have a cursor.
