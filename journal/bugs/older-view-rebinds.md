# A view from Dolt or an earlier release changes its meaning with its tables

- **Grade:** 2
- **State:** a documented difference

**Found by** the model-run test that found [the same of new views](view-rebinds-to-new-column.md), at 49fb151c.

**How it showed.** After `ADD COLUMN`, such a view with a `NATURAL JOIN` or a bare name in a subquery lost its rows, and one with a plain join failed.
MySQL binds a view's names when it is made.

**Cause.** Its text is stored as it was given.

**Fix.** In part. An `ALTER TABLE` that would bind a name of such a view anew first restates that view, in the same commit (`engine/olderviews.go`).
Other views keep their texts. Still bound anew are a view's `*`, a view in another database, and columns that come by a merge, from Dolt, or with a table that
is made again. Binding the text at each read, by the commit that made the view, is untried.

**Test.** `TestAnOlderViewKeepsItsMeaningWhenATableGainsAColumn` and `TestAnOlderViewKeepsItsMeaningWhenAColumnIsRenamed`, both seen to fail, and the
documented difference in `TestAnOlderViewIsBoundAnewWhenATableIsMadeAgain`, which Dolt has too.

**Cost.** A change of columns resolves the names of all views of its database. A view that it restates clashes with another branch's change of that view.
