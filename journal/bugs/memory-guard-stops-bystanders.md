# One statement that takes the memory fails the others that sort, group or join

- **Root:** 9
- **Grade:** 3
- **State:** open

**Found by** a review of the manual's limits against its promises, model-run, at 9cc68fa.

**How it showed.** While one statement sorted more rows than fit, a `SUM` over two rows in another connection got error
3170 too.

**Cause.** Go cannot tell whose memory is whose, so the guard stops each statement that gathers rows and has run through
a collection.

**Fix.** None yet. Each node that gathers rows would have to count what it takes in, and several of those are
go-mysql-server's.

**Test.** `TestOnlyTheStatementThatTakesTheMemoryIsStopped` in `internal/sql/server/memory_test.go` expects the failure.

**Cost.** None.

**Known issue.** When one statement takes a node near its `memory_limit`, other running statements that sort, group or
join also get error 3170. They have changed nothing, and can be sent again.
