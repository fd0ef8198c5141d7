# LOAD DATA of a latin1 file changed bytes

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** A `BLOB` was recoded to UTF-8, and five bytes became U+FFFD in a text.

**Cause.** The whole file went through a decoder of Windows-1252 before its fields met their columns.

**Fix.** Fields are split first, and only those that are not for binary columns are recoded, by the table that
connections use. A `SET` that could tell that a variable was recoded gets error 1235.

**Test.** `TestLoadDataKeepsTheBytesOfValues` in `internal/sql/server`.

**Cost.** None.
