# If both sides copy a column away, add it again and copy it back, an edit to NULL is lost

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** Both branches moved `b` to `c`, and then `c` to a new `b`. One had set a row's `b` to NULL. The merge had the old value.

**Cause.** A column that both sides have dropped and added again starts from its default, so the copy looks like an edit, and the edit like none.

**Fix.** [The clash for other names](both-moved-column-loses-edit.md) has lost its exemption for a namesake, and holds also where the schemas differ.
`--column=t.b=b` says that the column lives on, and `--column=t.b=` that it began anew.

To clash only where an old value survives would miss an inexact copy. Nor would it spare a side that fills the new column with what the old one had.
To look for the scratch column would miss a squash, and a scratch table.

**Test.** `TestAnEditToNullSurvivesACopyThereAndBackOnBothSides` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** If both sides have dropped a column with values and added it again, and just one has filled in or deleted a row, the merge needs `--column=TABLE.OLD=`.
`TestAColumnThatBothSidesAddedAgainKeepsWhatEachFilledIn` and `TestAColumnThatBothSidesAddedAgainStartsFromItsNewDefault` now assert that clash, and then their old rows.
