# A column that a squash added and dropped stays beside its copy

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of [merges of schemas](../both-sides-migrate.md).

**How it showed.** Two branches add a column. One copies it into another, drops it, and is squashed into `main`. A merge of the other branch then gives `main` both columns. No value is lost.

**Cause.** The squash's commit has no trace of the first name, so only one side seems to have added it.

**Fix.** None was built. A squash could name such columns in its message, as it does those that it drops and adds again.

**Test.** The expected failure `TestAColumnThatASquashAddedAndDroppedDoesNotStayBesideItsCopy`.
