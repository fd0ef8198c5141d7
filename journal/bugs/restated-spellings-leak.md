# The restated text of a spelling that the parser lacks is stored and shown

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](everyday-spellings-are-syntax-errors.md). In 9cc68fa these
spellings were syntax errors.

**How it showed.** A view with `1 MEMBER OF (j)` is stored and dumped with `relaychain_member_of`. The result of
`CAST(1 AS SIGNED INT)` is named by another text than was written.

**Cause.** `parseCorrected` hands on the restated text, since the syntax tree has offsets into it.

**Fix.** The results of the written text and of the restated one are paired off in their order, and each gets its written name
(`compat/writtennames.go`). `SHOW CREATE VIEW` and `information_schema.views`, and so a dump, have `MEMBER OF` again. A view's
stored text stays the restated one, since Dolt's parser would fail on the other.

A view lost those names, since it is read again from its stored text. Now, if any result of a new view would have another name
there, each gets its written one as an alias (`naming/viewresults.go`). Other views are stored as they were written.

The test also showed that the parser names no result in the `WITH` of a `UNION`, so that one came out as
`relaychain_negate(id)`. That is mended too, except in views that are stored already, whose stars may be spelt out with the old
name.

**Test.** `TestAViewKeepsTheSpellingOfMemberOf`, `TestAResultIsNamedAsItWasWritten` and `TestAViewKeepsTheWrittenNamesOfItsResults`
in `internal/sql/compat`.

**Cost.** A statement that was restated is scanned twice more. That Dolt lacks `MEMBER OF` stays, and is in
`docs/reference/types.md`.
