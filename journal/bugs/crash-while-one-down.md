# A voter whose machine crashes while another is down stops the group

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the stated limits, at 49fb151c.

**How it showed.** One voter of three was down, and another was killed and started on its disk. No write passed until the third was back, and `voter vouch` failed for want of a leader.

**Cause.** A voter cannot know that its disk is current, and only a clean stop left [a farewell](../a-farewell.md).

**Fix.** In part. A voter that is killed can mostly return. It notes its bounds in `/dev/shm` before each vote or acknowledgement leaves, and one witness confirms that no run has taken part since (`consensus/note.go`). So a machine that is
put back with the memory that it had between two runs still waits. In all other cases `voter vouch` now works at the voter that waits.

An independent, model-run test of that fix found two more cases, which are mended. A run that is killed as it starts now leaves the note to the next, with its own number, and the witness names the runs that have asked. And the first
entry of a term, which vouches for nobody, no longer voids the note of a leader whose successor has died too.

The note could list only eight such runs. Each run now first reads the witness's tally without being counted, and moves the note past the idle runs, so any number may be killed.

It stays open after a reboot, and when the witness has restarted or is the one that is down. An operator can [give the word in advance.](../trusting-disks.md)

**Test.** `TestTwoVotersOfThreeGoOnAfterOneOfThemIsKilled` and the seeded `TestSimulationOfNotes` in `internal/primary/consensus`. The tally, the opening, the bounds and the shared witness were taken out in turn, and a
scripted test failed each time. The three `TestANoteOutlasts` tests were seen to fail without the later mends. `TestAPrimaryIsKilledWhileTheThirdIsDown` in `test/operations` has the reboot as an expected failure, and
`TestTwoVotersThatAreKilledWhileTheThirdIsDownWaitForIt` the restarted witness.

**Cost.** One write to memory for each write of the Raft log, and one more round trip at a start. A machine that is put back to a snapshot of its *running* voter, memory included, is trusted by its next process too. The process in the snapshot always was.

**Tried and failed.** After a reboot, the two runs in [a farewell](../a-farewell.md) still give both voters the same files and messages, and one of them loses a confirmed write. A note without a witness, or with two, would cover voters
that die together. But the next run could then return by way of one voter, confirm a write with it, be put back with its memory, and return by way of the other.

A witness could keep its tally in its own machine's memory. But stop two voters, take snapshots with their memory, let all three confirm a write, and put the two back
while the third is down. They have the same bytes and messages as if they had only been killed, and would lose that write.
`TestTwoMachinesThatArePutBackWithTheirMemoryWaitForTheThird` has this history.

**Checked.** A second, model-run reading found that the argument for a reboot holds. All that the voter wrote in step 3 goes back with its disk, so no format can show it, and the survivor was cut off then.
