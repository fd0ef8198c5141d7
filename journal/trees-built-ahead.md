# Trees built ahead

**Problem.** A big edit comes as statements of a few hundred rows, and its trees were begun only at `COMMIT`. That took 4 ms of the 32
of an edit of 1,750 rows, while most cores had been idle during the statements.

## The design

After a statement, a table with 200 new edits has them put into its trees in the background, on top of what was built before. The
transaction keeps its edits and its old trees, and reads those. `COMMIT` takes over the new nodes, and applies only the later edits.

- A build belongs to an immutable version of the table, so a failed statement and a savepoint need no code. If it fails, the commit does the work.
- Its nodes wait outside the stage: at most 24 MiB for a transaction, and 96 for the node. If the head's table has changed by `COMMIT`, they are dropped.
- It begins only while half of the processors are idle, since a leaf that two statements touch is built twice.
- A build that is still waiting when the next is asked for is skipped. Imports get none after their first 4 MiB of edits.

| Option | Judgement |
|---|---|
| Build a table when the transaction turns to another, or the client pauses | Not built. No leaf is built twice, but a transaction on one table gains nothing |
| Settle the table for good after each statement | Not built. Edits that are still pending go straight onto a newer head, and built ones need a merge |
| **Build beside the edits** | Chosen |
