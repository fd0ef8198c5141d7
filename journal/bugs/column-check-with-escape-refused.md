# A column's own `CHECK` with `LIKE ... ESCAPE` is refused

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of writes and schema changes beside MySQL 9.6, at 41a8bc7.

**How it showed.** `v VARCHAR(9) CHECK (v LIKE 'a|_%' ESCAPE '|')` got error 1105, while the same check for the table
was taken.

**Cause.** The parser hangs a column's check in the tree twice, so every correction of syntax ran twice on it. That
which keeps an `ESCAPE` wrapped it twice.

**Fix.** The check is left in one place before any correction runs.

**Test.** `TestTheCheckOfAColumnKeepsItsEscape` in `internal/sql/compat/storedtext_test.go`, which fails without the
fix.

**Cost.** None.
