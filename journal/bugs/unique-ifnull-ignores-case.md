# A unique index on `IFNULL(code, '')` ignores case, so `REPLACE` deletes another row

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and SQL. 49fb151c has it.

**How it showed.** The column heeded case, and the client's connection did not. `REPLACE` of 'AB' deleted the row 'ab'.

**Cause.** The hidden column took the collation of the literal. And any entry in a new key's place was taken for a duplicate.

**Fix.** A new key has its expression's collation. In an old one, an entry in the same place is compared as a query would. If it differs,
the write gets error 1235, and is told to make the key again.

**Test.** `TestAUniqueExpressionHasTheCollationThatItsMakersQueriesHave` in `internal/sql/compat`, and
`TestAnOldUniqueExpressionThatIgnoresCaseByMistakeReplacesNoOtherRow` in `internal/sql/table`.

**Cost.** An upgrade step for such keys.
