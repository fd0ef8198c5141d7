# `ADD CHECK` judges the stored rows otherwise than later writes are judged

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** the test of [texts beside an `ENUM`](enum-text-matches-by-place.md).

**How it showed.** `ADD CHECK (size < 'm')` passed over the member `'s'` of an `ENUM`, so the table held a row that broke its check.
`ADD CHECK (lanes <> '1')` was refused for a row that met it, and so was a check that is `NOT ENFORCED`.

**Cause.** The engine tests the rows by itself, outside the nodes whose expressions are corrected.

**Fix.** The engine's test is turned off, and the table judges its rows with the code that judges a write. A first try gave the
engine a corrected expression. An independent, model-run test showed that this was still planned in the connection's collation, so a row
could pass the `ALTER` and fail every later `UPDATE`.

**Test.** `TestANewCheckJudgesTheRowsAsAWriteWould` in `internal/sql/compat`, whose answers MySQL 9.6 gives too. Seen to fail without the fix.

**Cost.** None.
