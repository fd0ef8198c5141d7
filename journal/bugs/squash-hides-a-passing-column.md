# A column that a squash added and dropped stays beside its copy

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [merges of schemas](../both-sides-migrate.md).

**How it showed.** Two branches add a column. One copies it into another, drops it, and is squashed into `main`. A merge of the other branch then gives `main` both columns. No value is lost.

**Cause.** The squash's commit has no trace of the first name, so only one side seems to have added it.

**Fix.** The [origins](../which-column-is-which.md) of a squash have every name that a new column had in between: `Added and dropped:` and `Earlier name:`.
The merge is then refused, as it is if the migration ran on `main` itself. The test showed that the kind was wider than this page had said: a range of cherry-picks and a
plain merge commit hid the column too, and a squash also hid the first name of a new column that was only renamed.

**Test.** `TestANameThatANewColumnHadForAWhileIsKnownByEachRoute`. Without the fix, 14 of its 18 histories fail. With `-merge-seeds 30` the model checks find no wrong merge, and refuse just as many as before.

**Cost.** More lines in such a message, and the commit is a landmark. A publication leaves the lines out, since its readers must not learn those names
(`TestAPublicationTellsNoNameThatItsBranchNeverShowed`). To a branch of it, its source never had such a column. Nor do squashes by Dolt or by an earlier release tell.
