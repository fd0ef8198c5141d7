# Voters refuse reads while a majority's disks stall under a write

- **Grade:** 3
- **State:** open, for a `latest` read of a branch that the write does not touch

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c, and then a test.

**How it showed.** `latest` reads, and reads at voters that have no bound of their own, got error 1297 after 5 s.

**Cause.** They waited for that write, [or `AS OF` would contradict them](as-of-shows-unlanded-write.md).

**Fix.** Only a `latest` read is promised to agree with `AS OF`. Any other waits for the write as before, and then answers with all
that was confirmed. Later reads do not wait for that write again.

**Test.** `TestAVoterAnswersAllButLatestReadsWhileStalledDisksHoldAWrite` in `internal/primary`, seen to fail without the fix.
Its `latest` read of another branch is an expected failure, which stays open. A read takes its position before it knows which
refs it will touch, and one statement or transaction may touch any. So every later lookup of a ref, list of refs and read of the log would have to be
checked against the unsaved writes, which a voter that does not lead may not have. That was not built, since a missed check would turn a refusal into a wrong answer.

**Cost.** After a stall of over 5 s, `AS OF` the time of a plain read at a voter can show a write that was then unconfirmed, as it
can for one at a follower.

**Why a `latest` read of the written branch cannot be answered.** The write is on its way to the disks with its date. A read that misses it is true only if that write never
lands with this date, and to record that needs the same disks. If the power then fails, each disk may have the write and not the
record. Dating a write in a second round, once it is saved, moves the same doubt to that round.
