# Digits that are sent as a BLOB are read by POINT as a hexadecimal number

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed 49fb151c.

**How it showed.** `POINT(?, ?)` with '10' and '20' stored POINT(12592 12848). No release had it.

**Cause.** [Typed parameters](../typed-parameters.md) held bytes as a slice, which the engine's own functions take for a
literal such as 0x41.

**Fix.** Bytes that could be digits are held as a Go string, and keep their binary type.

**Test.** `TestDigitsThatAreSentAsBytesAreTheNumberThatTheySpell` in `internal/sql/server/parameters_test.go`.

**Cost.** None.
