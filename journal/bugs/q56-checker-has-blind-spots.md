# The checker never judges refused writes, and meets no undo, join or change of voters

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of the journal and the checker, at 9cc68fa.

**How it showed.** A long stall of all writes would pass the storm.

**Cause.** Only reads are held to availability, and the storm has no operator.

**Fix.** Every client's writes are judged by the rule for reads: one that is refused, ends in doubt or gets no answer in time needs an
excuse. An outage has a reach, so one cut link or full voters excuse less than a kill does, and a jump of the clock excuses nothing. A fault
that strikes at its end, such as a power loss, no longer excuses the sound time before it. The storm undoes deletes, and has a lane of rare
operations: slow leaders, cut links, changes of voters, a restored backup, and replicas that join. One test goes through them all, and
another through two promotions that lose confirmed writes. Most of this comes from
[the unreleased work](../rare-operations-in-the-storm.md). Its first run found [a fault](broken-link-leaves-write-in-doubt.md).

**Test.** `TestAnOutageExcusesOnlyWhatItCanCause` in `internal/verify/checker`, and `TestEachRareOperation` and
`TestTwoPromotionsLeaveConfirmedWritesBehind` in `test/faults`.

**Cost.** A record has format 3. The fault tests take some minutes longer.
