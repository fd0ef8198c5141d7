# A latin1 client's introduced text was recoded twice

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** `_latin1'é'`, `_utf8mb4'é'` and `N'é'` were stored as `Ã©`, and a binary default got the bytes of
UTF-8.

**Cause.** A statement is recoded before it is parsed. The check for statements that could tell knew no introducers, and
passed over definitions.

**Fix.** Such literals get error 1235, and so do binary defaults and functions of bytes over recoded text in a
definition.

**Test.** `TestRecodingChangesNoLiteralThatGoesByItsBytes` in `internal/sql/server`.

**Cost.** A recoded statement is scanned once more.
