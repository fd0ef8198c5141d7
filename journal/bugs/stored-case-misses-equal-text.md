# A stored `CASE kind WHEN 'strasse'` does not match 'straße'

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and SQL. 49fb151c has it.

**How it showed.** A generated column stored 'straße' where the same formula in a query gave 'street'. It needed a result that is no
literal.

**Cause.** Such a `CASE` is wrapped in its results' collation before its comparisons are mended, and the mending then did not see it.

**Fix.** A new definition is stored as `CASE WHEN kind = 'strasse'`.

**Test.** `TestAStoredCaseMatchesEverySpellingOfAText` in `internal/sql/compat`.

**Cost.** `SHOW CREATE TABLE` has the longer form. An older definition computes what it did until it is given again, which is an upgrade
step.

**Weighed, or tried and failed.** Mending the short form itself would change what old virtual columns compute, and their indexes would no
longer match.

The first version also spelt out a `CASE` with a `COLLATE` on one `WHEN`, which then held for that one alone. An independent, model-run test of the fix
found that. Such a formula is refused again.
