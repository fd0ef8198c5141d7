# One voter's stuck disk stops all writes to a branch, on every voter

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** a model-run check of clients' records under faults, at 9cc68fa.

**How it showed.** A small write on the sound leader waited for as long as the other voter's file system was frozen.

**Cause.** The leader kept a turn for a voter until its pings stopped, and pings need no disk.

**Fix.** While a turn is held, an empty command goes through the group each second. A voter that has not kept up with
the log for 3 s gives its turns back, and a leader with a stuck disk hands over. The write now waits 3.6 s.

**Test.** `TestAVoterThatCannotWriteGivesBackWhatTheLeaderKeepsForIt` in `internal/primary/progress_test.go`, and
`TestCommandsGoThroughTheGroupWhileATurnIsHeld` in `internal/sql/vcs/turn_test.go`. The first was seen to fail without
the fix.

**Cost.** One Raft entry a second during a long turn. A voter that lags by 3 s loses its turn, and its statement runs
again. The log's compare-and-swap keeps that safe.

**It came back** when voters began to [apply what a majority has](../confirming-at-the-majority.md): one with a frozen disk then kept up, and kept its turn for all 45 s. The test had a full disk, and not a hanging one.
The outside check's script found it, at f35fca78. A voter now also gives its turns back once a write of its log has taken 2 s (`TestAVoterWhoseDiskHangsGivesBackWhatTheLeaderKeepsForIt`).

**That cure starved a disk that is only slow,** as an independent, model-run test found. With syncs of 2.5 or 6 s, a statement of 3 s on a busy branch lost its turn in every run, and had not ended after 30 s. Before, it took 6 s.
The limit is now twice the slowest write that the voter has finished since its start, from 2 to 10 s (`TestAVoterWhoseDiskIsOnlySlowKeepsItsTurnUntilThatHangs`). The statement takes 6 s again, and behind a frozen disk the write waits 3.0 s.
A disk that freezes after it has once been slow holds the branch for up to 10 s, and syncs that all take longer than that can still starve a statement of that length.

The limit now goes by [all of the node's writes](../a-disk-that-hangs.md), and a slow one is forgotten after a minute or two.
