# A write that waits out a fault is dated seconds before it lands: AS OF a past time changes its answer, and undo to that time keeps the write

- **Root:** 8
- **Grade:** 2
- **State:** partly fixed

**Found by** a check of clients' records under faults, model-run, at 9cc68fa.

**How it showed.** A `COMMIT` that waited 5 s for its link was dated 5 s before it landed. `AS OF` a time in that wait
changed its answer, and an undo to that time kept the write.

**Cause.** The time was taken by the voter of the client, before the wait for a leader.

**Fix.** The leader dates a write anew if it takes it more than 50 ms late. `AS OF` a time waits until 0.2 s after it.

**Test.** `TestAWriteThatComesLateIsDatedByTheLeader` in `internal/primary/redate_test.go`. It needs code that came with
the fix, and so was not run without it.

`TestAWriteThatWaitsForADiskIsDatedWhenItLands` in `internal/primary/fence_test.go` shows what is left.

**Cost.** No format changes. It begins once the leader has heard from every voter that it runs this release, since an
earlier one applies a write as it first saw it.

**Tries that failed.** A clock in the replicated state, which a read closes up to its time, was weighed. It costs a
write for each such read, and dates the late write just after that time only if somebody has asked.

**Known issue.** An entry has the time at which the leader took it. If a majority then needs more than 0.2 s to save it,
as when disks stall, `AS OF` a time in that wait later includes the write. Name a commit or a position where that
matters.
