# Behind a relay whose link has become late, a joined replica stops taking the log

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core, at 49d003f. 9cc68fa does not have it.

**How it showed.** With the relay 45 s late, a joined replica applied no entry again, and under `serve_without_proof`
went on showing a deleted branch. With the relay 12 s late it refused all reads, while a listed replica served.

**Cause.** [An earlier fix](wait-misses-returned-replica.md) makes such a replica join again after a silence, and it
took no entry until then. A join needs a new connection at each hop. The relay measured a link's lateness only when it
had to dial that link again, and the replica gave up sooner than the relay could answer.

**Fix.** Only proofs wait for that join. A relay measures its link when a call that it passes up runs out of time. Over
a late link it lets a join go on without its caller, and answers the try that is waiting when it ends. That also lets
any replica start below such a relay. Keeping the start number and reporting meanwhile was left out: the leader would
take the join for a second process of that name.

**Test.** `TestAJoinThatOutlastsItsCallerAnswersTheNextTry` in `internal/replication/follower`, and
`TestAJoinedReplicaThatMayHaveLeftJoinsBeforeItsNextProof` in `internal/replication/protocol`. Both were seen to fail
without the fix. Only the script shows the measuring.

**Cost.** None.
