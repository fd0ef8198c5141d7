# An edited row without a key gets an added column's later default

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, as a lead.

**How it showed.** Main added a column with one default and then set another. A branch's edit of an old row merged with the second, where all old rows had the first.

**Cause.** Without a unique key an edit is a delete and an insert, and new rows get the present default.

**Fix.** If the two defaults differ and the branch has removed any row, its new rows clash.

**Test.** `TestAnEditWithoutAKeyGetsNoLaterDefault`.

**Cost.** The branch must run the migration too.
