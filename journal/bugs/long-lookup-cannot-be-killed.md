# A scan of a whole table is listed as "Sleep", and KILL QUERY says OK and does nothing

- **Root:** 9
- **Grade:** 3
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** All rows of a streamed `SELECT * FROM t` arrived after `KILL QUERY`.

**Cause.** The fast path took each lookup to be too short to list, but one range may have any size.

**Fix.** A lookup is listed once it sends a full batch or has examined many rows, and from then on looks whether it was
killed.

**Test.** `TestALongLookupIsListedAndKilled` in `internal/sql/server/stopping_test.go`. It was seen to fail without the
fix.

**Cost.** None.
