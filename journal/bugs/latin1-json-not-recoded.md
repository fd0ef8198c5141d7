# A latin1 client gets JSON as UTF-8 bytes, and writing it back stores garbled text

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** "Orléans" was read as "OrlÃ©ans".

**Cause.** A JSON column is described as binary, so it was not recoded.

**Fix.** It is recoded by its type.

**Test.** `TestCharacterSets` in `internal/sql/server/protocol_test.go`. The test as a whole was seen to fail on the
code of 9cc68fa.

**Cost.** None.
