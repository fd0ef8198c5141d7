# After an older tag is published, a value merges into an earlier column of its name

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 10173b19.

**How it showed.** Main dropped a column, added a namesake, and was published. A branch of that release added a row, and the release was rolled back by
publishing an older tag. The merge stored the later column's value in the earlier one.

**Cause.** The last stamp was not among the older tag's landmarks. The publication was then left unmarked, and merges took it for an `UPDATE`.

**Fix.** A publication [joins two histories](../notes-of-a-commit.md#joining-two-histories) at the latest stamp that it finds, and without one says that the steps of each table are unknown.
So does an unmarked publication that 10173b19 has stored.

**Test.** "nothing crosses the publication of a revision that no stamp leads to" in `publishing.txt` of `sql/server`, seen to fail, and
`TestRandomPublicationsAndMisleadingMessagesGiveTheModelsRowsOrClash` in `sql/compat`.

**Cost.** After such a publication an open branch needs `--column` for each column, and a row that both sides changed conflicts. That also holds
for a staging branch that is made anew for each release.
