# `undo --by` gives a new table the ceiling of a dropped one, so the empty table takes no row

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 34803198. 49fb151c has it too.

**How it showed.** An admin made a table again with a `SMALLINT` key. An undo of a bot's tag then made each insert get error 1467.

**Cause.** An undo of the whole database restored every ceiling that had been deleted since, though `CREATE TABLE` had deleted this one
on purpose.

**Fix.** A ceiling returns only if no branch has a table of that name now.

**Test.** `TestNoCeilingComesBackOverANewTable`, seen to fail.

**Cost.** An undo that looks back past a deleted ceiling may read the list of tables of each branch.

**Tried and failed.** A ceiling first returned with any restored ref that had its table. [That missed cases, and made a new
one.](undo-of-branch-uses-up-new-counter.md)
