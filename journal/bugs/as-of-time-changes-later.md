# A write that waits out a fault is dated seconds before it lands: AS OF a past time changes its answer, and undo to that time keeps the write

- **Root:** 8
- **Grade:** 2
- **State:** partly fixed

**Found by** a check of clients' records under faults, model-run, at 9cc68fa.

**How it showed.** A `COMMIT` that waited 5 s for its link was dated 5 s before it landed. `AS OF` a time in that wait
changed its answer, and an undo to that time kept the write.

**Cause.** The time was taken by the voter of the client, before the wait for a leader.

**Fix.** The leader dates a write anew if it takes it more than 50 ms late. `AS OF` a time waits until 0.2 s after it.
If the time is within the last minute, and the log has no later entry, the node then asks the leader to wait for the
writes that it has taken (`primary/landing.go`). If one is still not saved after 1 s, the read gives error 1297 rather
than an answer that would change.

**Test.** `TestAWriteThatComesLateIsDatedByTheLeader` in `internal/primary/redate_test.go`,
`TestAReadOfThePastWaitsForAWriteThatIsStillLanding` in `fence_test.go` beside it,
`TestAReadOfThePastHearsOfAWriteThatIsStillLanding` in `internal/replication/follower` and
`TestAsOfARecentTimeWaitsForTheWritesThatAreLanding` in `internal/sql/server`. The first needs code that came with the
fix; the others fail without their part of it.

`TestAWriteThatWaitsForADiskIsDatedWhenItLands` in `internal/primary/fence_test.go` shows what is left.

**Cost.** No format changes. Dating begins once the leader has heard from every voter that it runs this release, since
an earlier one applies a write as it first saw it. The question is a new service, `relaychain.landing.1`, and a read
goes on without it through an earlier release. Such an `AS OF` waits up to 3 s for a leader that is out of reach, and
costs a node one more call for each time that is later than its last call.

**Tries that failed.** A write cannot have the time at which it lands: the time is in the entry that the majority is
saving. A second entry with the true time could stall likewise. If every read and proof waited for the leader's unsaved
writes, nobody could see the difference; but then stalled disks would stop the reads of the whole cluster, and not only
its writes. A clock in the replicated state, which a read closes up to its time, costs a write for each such read.

**Known issue.** An entry has the time at which the leader took it. If a majority then needs seconds to save it, as when
disks stall, `AS OF` or an undo to a time in that wait includes the write, although reads at that time did not show it.
`AS OF` changes its answer only if the stall lasts over a minute, if the node also loses the leader, or during an
upgrade. Name a commit or a position where that matters.
