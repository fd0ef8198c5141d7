# A `latest` read on a replica gives up after 5 s of asking the leader

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** the storm among 240 replicas, at 41f60ae8: one of 282,670 reads that were due an answer.

**How it showed.** The leader lost power, both of the replica's relays were struck within a second, and the next leader fell too.
The read got error 1297 after 7.7 s, at about the moment when a third leader was elected.

**Cause.** A `latest` read waits 10 s for a proof. If the proof says that a write is still being saved, the read must also ask the
leader, and that question was repeated for only the 5 s of an `AS OF`.

**Fix.** It is repeated for the read's whole wait.

**Test.** `TestALatestReadAsksThroughTwoElectionsInARow` in `internal/model/repo`, seen to fail without the fix.

**Cost.** Such a read on a node that is cut off is refused after 10 s, as one without a proof is.
