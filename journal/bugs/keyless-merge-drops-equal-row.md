# A merge drops one of two equal rows that were added to a table without a key

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** Both sides inserted one pen, and the merge gave one.

**Cause.** Equal tables counted as merged before the rule for tables without a key was asked.

**Fix.** Such tables go through the merge of rows if either side has added a row. Where both sides rewrote the rows
alike, only their number can be compared.

**Test.** "equal rows that both sides added to a table without a key clash, even if they are the only change" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** The same `UPDATE` on both sides of a table with no key at all now needs `--ours` or `--theirs`.
