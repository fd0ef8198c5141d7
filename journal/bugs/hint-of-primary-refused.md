# `FORCE INDEX (PRIMARY)` is a syntax error

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of writes, as a lead, at 41a8bc7, and then a comparison with MySQL 9.6.

**How it showed.** A `SELECT` or an `UPDATE` with `PRIMARY` in an index hint got error 1064.

**Cause.** The parser takes only names there, and `PRIMARY` is reserved.

**Fix.** The word is quoted inside a hint.

**Test.** `TestAHintMayNameThePrimaryKey` in `internal/sql/compat/spellings_test.go`, which fails without the fix.

**Cost.** None.
