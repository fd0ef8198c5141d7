# `SERIALIZABLE` readers kill a replica

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 49fb151c.

**How it showed.** 120 transactions each read a join in pages, and stayed open.

**Cause.** Each kept up to 16,384 read ranges, which nothing counted, and only writes were checked.

**Fix.** See [the sum of what a transaction keeps](open-transactions-kill-primary.md).

**Test.** `TestATransactionThatKeepsMuchMayOnlyEndWhileMemoryIsShort` in `internal/sql/server`, seen to fail without the fix.

**Cost.** None.
