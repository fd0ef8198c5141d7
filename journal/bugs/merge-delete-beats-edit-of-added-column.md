# A merge deletes a row that the other side edited, if the edit is in an added column

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a model-run reading of a fix, and a comparison with 9cc68fa.

**How it showed.** A branch's delete beat main's edit of a `NOT NULL` column, or of one with a default in parentheses.
It came with the fix of `added-timestamp-makes-deletes-clash`, and was never released.

**Cause.** The ancestor's row took main's present values in all such columns.

**Fix.** It does so only where the default reads the clock or is random. There an edit of that column alone cannot be
told from the value that it was given, and a delete wins, as in Dolt.

**Test.** "an edit of an added column clashes with a delete of its row" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** None.
