# A dump loses the comment of a table with a virtual column

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of clients and SQL. 49fb151c has it.

**How it showed.** `SHOW CREATE TABLE` omitted it, also with an index on an expression.

**Cause.** The engine wraps such a table, and asks only the wrapper for a comment.

**Fix.** That statement gets the table itself.

**Test.** `TestATableWithAVirtualColumnShowsItsComment` in `internal/sql/compat`.

**Cost.** None.

**Tried and failed.** A second wrapper that passed the comment on hid the table's checks and the order of its key. Three existing tests caught that.
