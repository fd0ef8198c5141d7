# A distant voter falls behind without end while commits of 400 kB are made

- **Root:** 1
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the voters under lasting faults, at cffe5d5. 9cc68fa does the same.

**How it showed.** With a round trip of 80 ms to one voter, and five such commits a second, every read there got 1297
after about 5 s. It never caught up.

**Cause.** The writer dismissed the other voters once the near majority had the shipment. The distant one then pulled
each commit as it applied it, at about five round trips each.

**Fix.** A voter that no write waits for has 10 s more to take the shipment, and takes many at once. With that alone,
one that had been down for 45 s still never caught up. So a voter that would need over 10 s for its backlog takes a
snapshot, which streams the commits.

**Test.** `TestADistantVoterKeepsUpWithCommitsThatAreShipped` and
`TestADistantVoterThatMissedManyShipmentsTakesThemAsOneCopy` in `test/faults`, both seen to fail without the fix.

**Cost.** A voter that skips ahead is `copying` until it has fetched that part of the log.
