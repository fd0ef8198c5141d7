# A latin1 client cannot write an accent into a table that has a binary column

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of clients.

**How it showed.** `INSERT INTO words VALUES (X'01', 'é', NULL)` got error 1235, although the `é` was for a text. So did an `UPDATE` of a name
by a binary key.

**Cause.** A recoded statement was refused if any part of it dealt in bytes.

**Fix.** It is taken if each recoded literal or parameter goes straight to a column of text, or is compared with one
(`engine/recodedtexts.go`).

**Test.** `TestALatin1ClientWritesTextsBesideBinaryColumns` in `internal/sql/server`.

**Cost.** Such a statement is bound once more.
