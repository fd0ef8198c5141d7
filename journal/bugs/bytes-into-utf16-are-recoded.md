# Bytes that are written to a utf16 or utf32 column are read as UTF-8

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** 'AB', copied to a BLOB and back, gained a zero before each letter.

**Cause.** Writes decoded bytes only for character sets of one byte, by a step of their own.

**Fix.** Writes, defaults, casts and `ALTER` share `coerce.Decoded`, also for an ENUM or a SET. Bytes that are no text there get
error 1366.

**Test.** `TestBytesAreReadInTheCharacterSetOfTheirColumn` in `internal/sql/compat/fit_test.go`.

**Cost.** None.
