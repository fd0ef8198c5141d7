# If both sides copy a column away, add it again and copy it back, an edit to NULL is lost

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** Both branches moved `b` to `c`, and then `c` to a new `b`. One had set a row's `b` to NULL. The merge had the old value.

**Cause.** A column that both sides have dropped and added again starts from its default, so the copy looks like an edit, and the edit like none.

**Fix.** None yet. [The clash for other names](both-moved-column-loses-edit.md) would end it where the schemas are alike. It was tried, and refused what
`TestAColumnThatBothSidesAddedAgainKeepsWhatEachFilledIn` and `TestAColumnThatBothSidesAddedAgainStartsFromItsNewDefault` merge.

**Test.** The expected failure `TestAnEditToNullSurvivesACopyThereAndBackOnBothSides` in `internal/sql/compat`.

**Cost.** None.
