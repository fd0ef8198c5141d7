# Transactions of one statement each kill a primary

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** One after another, 1,260 clients began a transaction and updated 500 rows of 1 kB. A primary with twice its `memory_limit` died.

**Cause.** What a transaction keeps was [checked before each statement](open-transactions-kill-primary.md). Before the first it keeps nothing, and a quick statement is over before the guard of memory looks at it.

**Fix.** It is checked after each statement that adds to it, too. That statement is then undone, with error 3170. Long values and read ranges outlast an undone statement, so a transaction that was small before it and is still large
is rolled back, and told so. Trees that are built ahead take at most a 32nd of the limit. The primary now takes 552 such transactions, refuses the others, and peaks at 562 MB.

**Test.** `TestAFirstStatementThatKeepsMuchIsRefusedWhileMemoryIsShort` in `internal/sql/server`, seen to fail without the fix.

**Cost.** One look at the heap's figures after a statement that leaves its transaction with 128 KiB or more. Below a limit of 3 GiB, fewer trees are built ahead.
