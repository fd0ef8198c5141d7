# A SET that reads data needs the primaries

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes, on the real programs. No release had it.

**How it showed.** With the primary down, `SET collation_connection = @@collation_database` at a follower that takes writes waited
for 10 s and got 1297.

**Cause.** The fix of [another bug](set-begins-on-old-view.md) took each `SET` of a system variable for the start of a transaction
that may write.

**Fix.** Only one that may turn autocommit off, or sets the read-only mode, counts (`sql/engine/visiting.go`).

**Test.** `TestASetThatOpensATransactionReadsTheLatestPosition`.

**Cost.** None.
