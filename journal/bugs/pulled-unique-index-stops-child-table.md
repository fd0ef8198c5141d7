# A unique index without its `NULL`s stops the table that refers to it

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run try of the fix, at fc8fcf34. It was in no release.

**How it showed.** After such a push, each write of the child table got error 1553.

**Cause.** [The fix](pulled-unique-index-loses-nulls.md) took the index from all searches, and a foreign key needs one.

**Fix.** A foreign key never seeks a `NULL`, so it uses the index unless another of its columns may have one. The comparison of such an index with its rows leaves out those keys.

**Test.** `TestAUniqueIndexWithoutItsNullsIsTakenAndMadeAgain` in `internal/sql/table`.
