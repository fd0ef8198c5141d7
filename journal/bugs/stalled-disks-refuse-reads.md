# Voters refuse reads while a majority's disks stall under a write

- **Grade:** 3
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c, and then a test.

**How it showed.** `latest` reads, and reads at voters that have no bound of their own, get error 1297 after 5 s.

**Cause.** They wait for that write, [or `AS OF` would contradict them](as-of-shows-unlanded-write.md).

**Fix.** None. Reads at followers, and those with a bound on staleness, go on.

**Test.** `TestAVoterAnswersWhileStalledDisksHoldAWrite` in `internal/primary` is an expected failure.

**Cost.** None.

**Tried and failed.** The write is on its way to the disks with its date. A read that misses it is true only if that write never
lands with this date, and to record that needs the same disks. If the power then fails, each disk may have the write and not the
record. Dating a write in a second round, once it is saved, moves the same doubt to that round.
