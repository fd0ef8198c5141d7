# Without a primary key, a transaction that updated a row commits after a rival deleted it, so the row lives on and another is lost

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** An `UPDATE` and a rival's `DELETE` of one of its rows were both confirmed, with a result that neither
order gives.

**Cause.** The update removed one copy of the row and added two, which a replay took for an insert.

**Fix.** A row goes into the footprint when a copy is removed while the transaction has added others.

**Test.** `TestAnUpdateWithoutAKeyClashesWithADeleteOfOneOfItsRows` in `internal/sql/server/rivals_test.go`. It was seen
to fail without the fix.

**Cost.** None.
