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
