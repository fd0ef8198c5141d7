# A write that waits out a fault is dated seconds before it lands: AS OF a past time changes its answer, and undo to that time keeps the write

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a check of clients' records under faults, model-run, at 9cc68fa.

**How it showed.** A `COMMIT` that waited 5 s for its link was dated 5 s before it landed. `AS OF` a time in that wait
changed its answer, and an undo to that time kept the write.

**Cause.** The time was taken by the voter of the client, before the wait for a leader.

**Fix.** The leader dates a write anew if it takes it more than 50 ms late. `AS OF` a time waits until 0.2 s after it.
If the log has no later entry, the node then asks the leader to wait for the writes that it has taken
(`primary/landing.go`). If one is still not saved after 1 s, or the leader cannot be asked, the read gives error 1297
rather than an answer that might change. A voter whose link to the leader is cut sends an empty command round instead.

**Test.** `TestAWriteThatComesLateIsDatedByTheLeader` in `internal/primary/redate_test.go`,
`TestAReadOfThePastWaitsForAWriteThatIsStillLanding` in `fence_test.go` beside it,
`TestAReadOfThePastHearsOfAWriteThatIsStillLanding` in `internal/replication/follower` and
`TestAsOfARecentTimeWaitsForTheWritesThatAreLanding` and
`TestAsOfATimeNeedsNoLeaderOnlyOnceTheWritesOfThatTimeAreKnownToHaveLanded` in `internal/sql/server`. The first needs code that came with the
fix; the others fail without their part of it.

`TestAWriteThatWaitsForADiskIsDatedWhenItLands` in `internal/primary/fence_test.go` shows what is left.

**Cost.** No format changes. Dating begins once the leader has heard that every voter runs this release, since
an earlier one applies a write as it first saw it. The question is a new service, `relaychain.landing.1`, and a read
goes on without it through an earlier release. A node that is cut off refuses, after 5 s, a time that is later
than both its last entry and its last call. Each such time costs a node one more call.

**Tries that failed.** Asking only about the last minute, and going by proofs when the leader gave no answer, each let
the answer change: proofs go on while disks stall.

What is left has no fix that keeps the other promises. The leader takes a write W at time 0, and two runs follow:

| Time | One run | Another |
|---|---|---|
| 0.01 | A majority has saved W. It is confirmed, and a read shows it | The disks stall |
| 3 | | A read is answered without W |
| 5 | | The same bytes reach the same disks |
| 5 and a moment | All voters lose power. No other write has ended since W | The same |

The disks are the same afterwards, so `AS OF` 3 has one answer for both, and contradicts a read in one of them. One of three
things would have to go:

| Way out | What it breaks |
|---|---|
| The read at 3 waits for W, or first saves that it was answered | "Available": stalled disks would stop every read and proof of the cluster, and not only its writes |
| The read at 3 shows W | It shows a write that may never land |
| W is shown only once a second entry has given its true time | Nothing is gained: that entry can stall in the same way, and then stands for W in the table |

**The rest** was closed by the first of those ways, for `latest` reads and reads at voters, and not for proofs:
[as-of-shows-unlanded-write](as-of-shows-unlanded-write.md), which names today's tests. The leader now
[dates every write](../dating-by-the-middle-clock.md).
