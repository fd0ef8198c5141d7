# The restated text of a spelling that the parser lacks is stored and shown

- **Root:** 7
- **Grade:** 3
- **State:** partly fixed

**Found by** an independent, model-run test of [a fresh fix](everyday-spellings-are-syntax-errors.md). In 9cc68fa these
spellings were syntax errors.

**How it showed.** A view with `1 MEMBER OF (j)` is stored and dumped with `relaychain_member_of`. The result of
`CAST(1 AS SIGNED INT)` is named by another text than was written.

**Cause.** `parseCorrected` hands on the restated text, since the syntax tree has offsets into it.

**Fix.** The results of the written text and of the restated one are paired off in their order, and each gets its written name
(`compat/writtennames.go`). `SHOW CREATE VIEW` and `information_schema.views`, and so a dump, have `MEMBER OF` again. A view's
stored text stays the restated one, since Dolt's parser would fail on the other.

**Test.** `TestAViewKeepsTheSpellingOfMemberOf` and `TestAResultIsNamedAsItWasWritten` in `internal/sql/compat`. The last case of
the second shows what is left.

**Cost.** A statement that was restated is scanned twice more.

**Known issue.** Dolt cannot query a view that uses `MEMBER OF`; write `JSON_CONTAINS`. In a view, a result such as `SUM(größe)`
or `CAST(1 AS SIGNED INT)` may have another name than in MySQL; give it an alias.
