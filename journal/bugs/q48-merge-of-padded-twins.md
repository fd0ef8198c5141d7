# A merge is refused for two keys from Dolt that differ only in trailing spaces

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a reading of the journal, and then a model-run test of merges, at 9cc68fa.

**How it showed.** A change to another column of such a row gave "duplicate unique key". So did an `ALTER TABLE` that
rewrote the table, and an `UPDATE` of that row in a table without a primary key.

**Cause.** Each of these removes the row and inserts it again, and a new row may have no twin.

**Fix.** A merge leaves a row in place if its unique keys stay the same, and so does an `UPDATE`. A rewrite looks for no
twins in a key whose columns keep their types and values. One that changes such a column tests it, as a new key is
tested.

**Test.** `TestAMergeChangesARowWhoseKeyHasATwin` and `TestATableWithTwinsIsRewritten` in
`internal/sql/table/twins_test.go`, which fail without the fix.

**Cost.** None.
