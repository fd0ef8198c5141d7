# A voter refuses everything while a big commit crosses its narrow link to the leader

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** `TestEachRareOperation`, which failed "available" in 3 of 12 runs. The code at fault is in db34dfc too.

**How it showed.** The leader's links were capped at 100 KiB a second. A sound voter refused reads and writes until the cap
ended, and nobody took the lead.

**Cause.** A trace of a failing run showed it. The leader had just shipped 5.9 MB, and committed the write when one voter
had it. The cap struck 80 ms later, and the third voter waited 7.9 s for the rest, from the leader alone. Chunks yield
to Raft's messages, so all round trips stayed under 0.25 s and the leader looked sound. The first suspects were the new
wait for writes in flight and the mend of [black holes](black-hole-at-leader-stalls-writes.md). The wait only changed the
words of some refusals.

**Fix.** While the log waits for a write's chunks, the voters that have applied it take turns of 1 s as the source, of its
shipments and of any pull of its commits. Nothing that has come is lost. One that brings more than the one before it stays,
for up to 8 s. The other ways were argued, and not built:

| Way | Why not |
|---|---|
| Replace the leader | It commits at full speed, and a single narrow link would do the same harm |
| Ask another voter first | That link may be the narrow one |
| Fetch from two at once | Doubles the bytes where the voter's own link is the limit |
| Turns that double in length | The narrow link's second turn would outlast a read's 5 s |
| Remember each link's speed | One turn in which this voter was busy would mark a quick link as slow |

**Test.** `TestAVoterTakesACommitFromAnotherIfItsLinkToTheLeaderIsNarrow` in `internal/primary`. Without the fix it times
out after 30 s; with it, it takes 3 to 5 s on a busy machine. `TestACargoThatIsSteeredToANodeWithoutItStillComes` in
`internal/replication/transfer` found a fault of the first version: a source answers a drop with "gone", and a download
that came back to it took that late answer for the truth. It now asks again.

**Cost.** A fetch of over a second changes its source now and then, for a round trip and the bytes in flight. Beside a
narrow link it loses one second in nine. A voter that has applied the write but no longer has its shipment, as after a
restart, [gives the commit by hash](straggler-without-shipment.md).
