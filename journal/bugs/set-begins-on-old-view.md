# A SET that turns autocommit off begins on an old view

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** At a follower that was 0.5 s late, `SET autocommit = 0, @n = (SELECT ...)` fixed the old position, and the next
`UPDATE` missed a confirmed row.

**Cause.** Whether a view must be the latest was judged by the settings before the statement.

**Fix.** A `SET` that reads data and may turn autocommit off counts as the start of a transaction that may write
(`sql/engine/visiting.go`).

**Test.** `TestASetThatOpensATransactionReadsTheLatestPosition`.

**Cost.** Such a `SET` takes a round trip at a follower that takes writes.
