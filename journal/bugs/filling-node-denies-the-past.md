# A node that is filling in its log refuses the feed, denies old commits and takes the present for the last second

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run check of clients' records under faults, at 623bebb, for the feed. The rest was found by
reading, and shown in a test.

**How it showed.** A replica that was ready answered 503 to the feed, though it could reach an upstream with that log, which breaks
"Available". Such a node also gave error 1049 for a time above the floor, or a commit that a ref had left since, and called a range of
`relaychain_log` pruned. And if it had no
entry yet, it answered `AS OF` a time in the last second with its present rows.

**Cause.** A snapshot brings no log. A node serves at once, a replica puts off filling in its log for up to 30 s, and reads took
what it had for all that there is.

**Fix.** A read that needs the missing part has the node fetch it at once, and waits. A statement then runs again with the new
log. After 10 s it gives 503 or error 1297. So does a statement that may have sent rows, such as one on a range of
`relaychain_log`, or a transaction that has read before; their next try passes.

**Test.** `TestANodeThatIsFillingInItsLogDoesNotSayThatThePastIsGone` in `internal/sql/server`,
`TestTheFeedWaitsForTheLogThatAFollowerIsFillingIn` in `internal/node/httpapi` and
`TestAReadOfTheLogDoesNotWaitForAReplicasFirstCopy` in `internal/replication/follower`, each seen to fail without its part.

**Cost.** Such a read slows the replica's first copy by its log. SQL waits for the whole log back to the floor.
