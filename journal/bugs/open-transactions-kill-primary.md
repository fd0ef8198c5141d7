# Open transactions with long texts kill a primary

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 49fb151c.

**How it showed.** 200 open transactions had each inserted 3 MB of `TEXT` in short statements. A primary with twice its `memory_limit` died.

**Cause.** Only pending rows were counted between statements. Long values lie in the stage, of which each keeps 4 MiB in memory.

**Fix.** One sum, `Tx.KeptBytes`, has rows, staged chunks and read ranges. With the names of savepoints it is checked before every statement
but those that end the transaction.

**Test.** `TestATransactionThatKeepsMuchMayOnlyEndWhileMemoryIsShort` in `internal/sql/server`, seen to fail without the fix.

**Cost.** A transaction that keeps over 128 KiB is refused from half of the limit on, and not from two thirds. A stage that has moved to
disk still counts.
