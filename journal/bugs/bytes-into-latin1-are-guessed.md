# Bytes that are written to a `latin1` column are read as UTF-8 if they can be

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of types, at 41a8bc77.

**How it showed.** `SET b = l` and then `SET l = b` changed 'cafÃ©' to 'café'. MySQL and 9cc68fa leave it as it is.

**Cause.** A text is encoded on its way to a binary column, but bytes were not decoded on their way back.

**Fix.** Bytes are decoded by the column's character set, if that has one byte a character (`fitText` in
`compat/fit.go`). A user variable does not remember that it was given bytes, and is a text.

**Test.** `TestBytesAreCopiedIntoATextOfSingleBytes` in `internal/sql/compat/fit_test.go`.

**Cost.** None.
