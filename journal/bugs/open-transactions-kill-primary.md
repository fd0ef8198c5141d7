# Open transactions with long texts kill a primary

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 49fb151c.

**How it showed.** 200 open transactions had each inserted 3 MB of `TEXT` in short statements. A primary with twice its `memory_limit` died.

**Cause.** Only pending rows were counted between statements. Long values lie in the stage, of which each keeps 4 MiB in memory.

**Fix.** One sum, `Tx.KeptBytes`, has rows, staged chunks and read ranges. With the names of savepoints it is checked before every statement
but those that end the transaction.

**Test.** `TestATransactionThatKeepsMuchMayOnlyEndWhileMemoryIsShort` in `internal/sql/server`, seen to fail without the fix.

**Cost.** Past two thirds of the limit, such a transaction cannot read either. A stage that has moved to disk still counts.

**Tried and failed.** Refusing from half of the limit on, as for variables, [broke loads](two-loads-get-3170.md).
