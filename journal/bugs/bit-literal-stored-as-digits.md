# A literal of bits is stored in a column of texts or bytes as its decimal digits

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** comparing statements with MySQL 9.6, model-run.

**How it showed.** `INSERT INTO t (name) VALUES (b'1000001')` stored `65`, and MySQL stores `A`.

**Cause.** The engine reads such a literal as a number.

**Fix.** As the whole value of a write it is restated as `x'41'`, in `compat/writes.go`.

**Test.** `TestALiteralOfBitsIsBytesOrANumber` in `internal/sql/compat/fit_test.go`, which also checks that the engine
alone gets it wrong.

**Cost.** Inside an expression it is still a number.
