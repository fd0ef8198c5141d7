# A latin1 client's text matches among bytes, and is taken by a binary `ENUM`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix](latin1-text-refused-beside-bytes.md) that lets such a client write texts beside bytes.

**How it showed.** `UPDATE ... WHERE s IN ('é', a_varbinary)` changed a row that MySQL 9.6 leaves alone, since it compares the byte E9 there. An
`ENUM('é') CHARACTER SET binary` took `'é'`, which MySQL refuses.

**Cause.** A recoded text counted as harmless if it met a column with a collation. Neither the rest of a list nor that collation was looked at.

**Fix.** Bytes in the list, and a binary `ENUM` or `SET`, count as dealing in bytes. The statement gets error 1235 before it runs
(`engine/recodedtexts.go`).

**Test.** `TestALatin1TextIsRefusedAmongBytesAndAsABinaryMember` in `internal/sql/server`.

**Cost.** Such a statement needs a utf8mb4 connection, or `X'...'`.
