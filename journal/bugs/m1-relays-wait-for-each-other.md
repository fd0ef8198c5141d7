# Two relays wait for each other's request for one chunk

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a run on real machines, and later a model-run random test of promotions, at 9cc68fa.

**How it showed.** Cold reads stalled for 1 s. After a promotion that gave up a commit, a chain of relays stayed
incomplete for up to two minutes.

**Cause.** A relay asked a node below it, which passed the request back up. There it waited for the load that had caused
it.

**Fix.** A load waits only for another that is asking the same source. See [judging a source by its
data](../judging-a-source-by-its-data.md).

**Test.** `TestARelayAnswersWhileItsOwnRequestForTheChunkIsOpenElsewhere` in
`internal/replication/transfer/waits_test.go`. It sets up the new kind of flight, so it cannot run on the old code. The
script took 31 to 121 s before, and takes 12 s, of which the lost shipment waits 10 s for a source.

**Cost.** None.
