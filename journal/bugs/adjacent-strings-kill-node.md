# Any reader kills any node with one statement of adjacent string literals

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** Five million literals in a row overflowed the stack, inside the check of the statement's depth.

**Cause.** vitess's tokenizer calls itself for each adjacent literal. It does so too for each of a run of `NOT` or
`FOR`.

**Fix.** `limits.CheckRuns` looks for such runs before any tokenizer sees a long text, and refuses more than 20,000, or
fewer that would be copied too often.

Pushed defaults, types and triggers pass it too.

**Test.** `TestRunsOfTokensAreBounded` in `internal/sql/server/depth_test.go`. It was seen to fail without the fix.

**Cost.** A statement of over 20 kB is scanned once more for each pass of the tokenizer.

**Tries that failed.** Counting quotes that only blanks separate needs no scanner, but would refuse an `INSERT` of many
rows with `' '`.
