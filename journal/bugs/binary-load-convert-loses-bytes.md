# A variable of a binary load is a text, where MySQL's is bytes

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed d7880a28. 49fb151c has it too.

**How it showed.** `SET name = CONVERT(@name USING latin1)` stored `?` for the byte E9. `UPPER`, `LOWER` and `LEFT` of such a variable go by
the characters of UTF-8, and in MySQL by bytes.

**Cause.** The variable holds the field as a text.

**Fix.** Each use of such a variable is cast to bytes before the statement is planned (`functions/loadedbytes.go`). That replaces the lists of
functions which pass a field's bytes on.

Beside MySQL, `POINT(@x, @y)` then showed an older fault: the spatial functions and `CHAR` read any bytes as a literal such as
0x41, so that a `VARBINARY` of `'2'` was 50. They now read digits.

**Test.** `TestLoadDataKeepsTheBytesOfValues` in `internal/sql/server`.

**Cost.** A load that wants characters must `CONVERT` the variable, as in MySQL.
