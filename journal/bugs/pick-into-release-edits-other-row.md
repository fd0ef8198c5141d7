# A cherry-pick into a branch of releases edits another row

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of publications, at 10173b19.

**How it showed.** Main replaced a table after a release. A fix that was picked into the release landed in the row that had its key before.

**Cause.** Histories without a common ancestor counted as one step apart, and that step showed no change of schema.

**Fix.** A pick [joins two histories](../notes-of-a-commit.md#joining-two-histories) at a stamp, as a publication does. Without one, the steps are unknown.

**Test.** The cases of picks in `publishing.txt` of `sql/server`, of which the one without a stamp was seen to fail, and
`TestRandomPublicationsAndMisleadingMessagesGiveTheModelsRowsOrClash` in `sql/compat`.

**Cost.** A pick from a branch that left main before the release's last landmark needs `--column` for each column. Merging main into it first spares that.
