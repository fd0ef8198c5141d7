# Two voters of five that have no room for a snapshot wait for each other for ever

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of [the fix for one such voter](q22-no-room-for-snapshot.md), and then shown with five processes, two of
them on disks of 100 MB.

**How it showed.** Both said that their disks were too small, though the data would have fitted in place of their own.

**Cause.** Each emptied itself only while every other voter was ready.

**Fix.** It is enough that all are in touch, and that a majority without it is ready and has saved all that its Raft log has. So what
it acknowledged stays on a majority, however many empty themselves. A report may be late, and its sender cramped by
now, so the others must also have more than this voter has applied. Take those that empty themselves and have the longest log. If one
counts another, that other had applied all of that log, and so counts only voters with a longer one, which keep their data.

**Test.** `TestTwoCrampedVotersOfFiveDoNotWaitForEachOther` and `TestVotersDoNotEmptyThemselvesOnEachOthersLateReports` in `internal/primary`. The five processes now recover.

**Cost.** None.
