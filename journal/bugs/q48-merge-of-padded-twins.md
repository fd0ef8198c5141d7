# A merge is refused for two keys from Dolt that differ only in trailing spaces

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** a reading of the journal, and then a model-run test of merges, at 9cc68fa.

**How it showed.** A change to another column of such a row gave "duplicate unique key".

**Cause.** The merge removes the row and inserts it again.

**Fix.** None yet. One was written, in the same change as the parser for views, and left out with it.

**Test.** None yet.

**Cost.** None.

**Known issue.** If Dolt has pushed two unique keys that differ only in trailing spaces, a merge that changes either row is
refused. Change one of the keys.
