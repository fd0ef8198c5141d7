# A query that reads rows and takes a named lock lets its transaction move on, and an update is lost

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** A transaction began with `SELECT balance ... AND GET_LOCK(...)`. Its next read saw a later payment,
which its `UPDATE` then overwrote without error 1213.

**Cause.** `GET_LOCK` asks for a new position if the transaction has read nothing. That request outlived the reads of
its own statement.

**Fix.** A statement that reads data cancels the request.

**Test.** `a query that takes a named lock fixes the position that it reads`, in
`internal/sql/server/testdata/replays.txt`.

**Cost.** None.
