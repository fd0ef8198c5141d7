# A merge gives a branch's new rows the number 0, the place (0, 0) or the date 0000-00-00 in a column that main requires

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** A branch's new rows got 0, the place (0, 0) or 0000-00-00 in a column that main required.

**Cause.** A missing column got its type's zero before `NOT NULL` was tested.

**Fix.** It gets NULL, so the row is refused. A row that both sides have keeps the value of the side that added the
column.

**Test.** "a merge invents no value for a column that one side requires" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** Such a merge is refused until the branch has the column too, or main gives it a default.
