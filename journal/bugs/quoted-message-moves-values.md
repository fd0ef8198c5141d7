# A message that quotes the notes of a squash swaps the values of later merges

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of rights and publications, at 10173b19.

**How it showed.** Release notes quoted an old squash's `Carried over:` lines. Later merges of other branches swapped lat and lon.

**Cause.** Merges believed such lines in any message.

**Fix.** A commit's own bytes say how much of its message is notes, and only that is believed. In other commits such a line is ignored if the table is
unchanged, and otherwise makes its steps unknown: see [notes-of-a-commit](../notes-of-a-commit.md).

**Test.** `TestRandomPublicationsAndMisleadingMessagesGiveTheModelsRowsOrClash` in `sql/compat`, seen to fail, and `TestTheTextOfACommitFromElsewhereMovesNoValue` in `sql/server`.

**Cost.** A branch that is older than such a squash of an earlier release needs `--column`, also where the lines are true.
