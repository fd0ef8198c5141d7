# The restated text of a spelling that the parser lacks is stored and shown

- **Root:** 7
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of [a fresh fix](everyday-spellings-are-syntax-errors.md). In 9cc68fa these
spellings were syntax errors.

**How it showed.** A view with `1 MEMBER OF (j)` is stored and dumped with `relaychain_member_of`. The result of
`CAST(1 AS SIGNED INT)` is named by another text than was written.

**Cause.** `parseCorrected` hands on the restated text, since the syntax tree has offsets into it.

**Fix.** None, and none was tried. It needs a map from those offsets to the text as written.

**Test.** `TestAViewKeepsTheSpellingOfMemberOf` in `internal/sql/compat/views_test.go`, an expected failure.

**Cost.** None.

**Known issue.** A view that uses `MEMBER OF` is stored and dumped in a spelling that MySQL and Dolt cannot query; write
`JSON_CONTAINS`. A result such as `SUM(größe)` or `CAST(1 AS SIGNED INT)` may have another name than in MySQL; give it an
alias.
