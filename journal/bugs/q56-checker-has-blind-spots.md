# The checker never judges refused writes, and meets no undo, join or change of voters

- **Root:** 11
- **Grade:** 3
- **State:** open

**Found by** a model's reading of the journal and the checker, at 9cc68fa.

**How it showed.** A long stall of all writes would pass the storm.

**Cause.** Only reads are held to availability, and the storm has no operator.

**Fix.** None yet. The unreleased work in the history (commit 1b4eab5) judges writes and has those operations. Its storms then
failed on the rows of root 10, so it waits for them.

**Test.** `TestARefusedWriteNeedsAnExcuse` in `internal/verify/checker/excuses_test.go`, an expected failure.

**Cost.** None.

**Known issue.** The project's checker does not judge the availability of writes, and its storm has no undo, join or change of
voters.
