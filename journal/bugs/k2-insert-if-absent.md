# An autocommitted INSERT ... WHERE NOT EXISTS inserts a row that a rival has just inserted

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 9cc68fa.

**How it showed.** Four bots claimed 100 tiles, and 263 rows were stored.

**Cause.** What a writing statement read was not in its footprint.

**Fix.** It is: always for a statement that is a transaction of its own, which then runs again, and above `READ
COMMITTED` for one that selects or joins. A row that is read by a unique key and then written is left out, since the
edits show it.

**Test.** `TestWhatAStatementReadStillHoldsWhenItLands` in `internal/sql/server/statementreads_test.go`. It was seen to
fail without the fix.

**Cost.** More statements run twice, and hold the turns of the branches that they read meanwhile. An `INSERT ... SELECT`
inside a `REPEATABLE READ` transaction can get 1213 where MySQL would make the rival wait. An entry can expect nothing
of another database, so a read of one is checked under that branch's turn: a push or a merge there, in the last round
trip before the commit, is not seen.
