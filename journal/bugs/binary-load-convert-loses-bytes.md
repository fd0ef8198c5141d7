# A variable of a binary load is a text, where MySQL's is bytes

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of the fixes that followed d7880a28. 49fb151c has it too.

**How it showed.** `SET name = CONVERT(@name USING latin1)` stored `?` for the byte E9. `UPPER`, `LOWER` and `LEFT` of such a variable go by
the characters of UTF-8, and in MySQL by bytes.

**Cause.** The variable holds the field as a text.

**Fix.** In part: a `CONVERT` now reads the bytes. The other functions still differ, since the `SET` is planned before the variable has a
type.

**Test.** `TestLoadDataKeepsTheBytesOfValues` in `internal/sql/server`. `TestAVariableOfABinaryLoadIsBytes` is an expected failure.

**Cost.** None.
