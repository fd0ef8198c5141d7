# One statement that takes the memory fails the others that sort, group or join

- **Root:** 9
- **Grade:** 3
- **State:** fixed

**Found by** a review of the manual's limits against its promises, model-run, at 9cc68fa.

**How it showed.** While one statement sorted more rows than fit, a `SUM` over two rows in another connection got error
3170 too.

**Cause.** Go cannot tell whose memory is whose, so the guard stopped each statement that gathers rows and has run
through a collection.

**Fix.** Sorts, windows, groups, sets of rows, hash tables and `GROUP_CONCAT` count what they put aside (`limits.Keep`).
The guard first stops the statements that have counted or claimed a sixty-fourth of the limit. Only if there is none
does it stop all that gather, so memory that nobody counts, such as the engine's own for a recursion or a JSON
aggregate, still cannot end the node.

**Test.** `TestOnlyTheStatementThatTakesTheMemoryIsStopped` in `internal/sql/server/memory_test.go`, which was an
expected failure.

**Cost.** One atomic addition for each row that is kept.
