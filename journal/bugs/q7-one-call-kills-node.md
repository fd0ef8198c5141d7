# One call on a large pattern ends a node that has twice its memory_limit

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a review of the SQL layer (`journal/sql-review.md`), and shown by an independent, model-run script at
9cc68fa.

**How it showed.** `'a' LIKE REPEAT('_', 60000000)` took 3 GB, and so did regular expressions and JSON texts of that
size.

**Cause.** A call took many times the size of its argument, and a statement that ran alone was never refused its claim.

**Fix.** `LIKE` matches with no memory of its own, and no longer in exponential time. A regular expression may have 256
KiB, and a JSON path 1 MiB. Compiling a pattern, listing its matches, reading a JSON text and parsing a long statement
first reserve an estimate of their memory (`memory.Reserve`). Long matches and comparisons of documents end with their
statement.

**Test.** `TestOneCallTakesNoMoreMemoryThanThereIs` in `internal/sql/server/memory_test.go`, and
`TestLongWorkEndsWithItsStatement` in `stopping_test.go` beside it. Both were seen to fail without the fix.

**Cost.** A document or a statement that would not fit the limit gets 3170, at 100 bytes for each member or token. Other
single calls and comparisons on values of many megabytes still run to their end before `KILL` takes effect.
