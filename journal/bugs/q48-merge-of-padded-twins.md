# A merge is refused for two keys from Dolt that differ only in trailing spaces

- **Root:** 6
- **Grade:** 2
- **State:** partly fixed

**Found by** a reading of the journal, and then a model-run test of merges, at 9cc68fa.

**How it showed.** A change to another column of such a row gave "duplicate unique key".

**Cause.** The merge removes the row and inserts it again.

**Fix.** A merge leaves a row in place if its unique keys stay the same. That is not known of a table with a virtual
column. An `ALTER TABLE` that rewrites the table still fails, before it changes anything.

**Test.** `TestAMergeChangesARowWhoseKeyHasATwin` in `internal/sql/table/twins_test.go`, which fails without the fix.
`TestATableWithTwinsIsRewritten` shows the rest.

**Cost.** None.

**Known issue.** If Dolt or release 1252a5d has stored both `'a'` and `'a '` in a unique key under a padding collation,
or Dolt or any earlier release both `'Maße'` and `'Masse'` under `utf8mb4_0900_ai_ci` or a `unicode_ci` collation,
an `ALTER TABLE` that rewrites the table fails with error 1062, as does a merge that changes one of those rows in a
table with a virtual column. Change one of the two values first.
