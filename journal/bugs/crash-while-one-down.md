# A voter whose machine crashes while another is down stops the group

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the stated limits, at 49fb151c.

**How it showed.** One voter of three was down, and another was killed and started on its disk. No write passed until the third was back, and `voter vouch` failed for want of a leader.

**Cause.** A voter cannot know that its disk is current, and only a clean stop left [a farewell](../a-farewell.md).

**Fix.** In part. A voter that is killed can mostly return. It notes its bounds in `/dev/shm` before each vote or acknowledgement leaves, and one witness confirms that no run has taken part since (`consensus/note.go`). So a machine that is
put back with the memory that it had between two runs still waits. In all other cases `voter vouch` now works at the voter that waits.

It stays open after a reboot, when the witness has restarted too, even after a clean stop, and for about half of the cases in which two voters die at the same moment.
An independent, model-run test of the fix found two more: a leader is killed, and its successor dies before it is back; and a voter is killed again within half a second of its start.

**Test.** `TestTwoVotersOfThreeGoOnAfterOneOfThemIsKilled` and the seeded `TestSimulationOfNotes` in `internal/primary/consensus`. The tally, the opening, the bounds and the shared witness were taken out in turn, and a
scripted test failed each time. `TestAPrimaryIsKilledWhileTheThirdIsDown` in `test/operations` has the reboot as an expected failure.

**Cost.** One write to memory for each write of the Raft log. A machine that is put back to a snapshot of its *running* voter, memory included, is trusted by its next process too. The process in the snapshot always was.

**Tried and failed.** After a reboot, the two runs in [a farewell](../a-farewell.md) still give both voters the same files and messages, and one of them loses a confirmed write. A note without a witness, or with two, would cover voters
that die together. But the next run could then return by way of one voter, confirm a write with it, be put back with its memory, and return by way of the other.
