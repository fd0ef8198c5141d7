# A lost entry and a leftover cancel in an index's count

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** reading. Open at 49fb151c.

**How it showed.** An index that an upgraded Dolt had left with one entry too many and one too few was searched as if it were sound, and the search missed a row.

**Cause.** An index was compared with its table only by count, and only if it had a column under a Unicode collation itself.

**Fix.** Every secondary index of a table with such a key is [compared with the rows](../keys-in-two-orders.md#entries-against-rows), and refused by name if it disagrees.
A table that has [lost its last such key](../keys-in-two-orders.md#what-is-left) elsewhere is not.
Nor is one without a primary key, where foreign keys now pass over leftovers as reads do.

**Test.** `TestALostEntryAndALeftoverDoNotCancel`, `TestOurWritesDoNotHideThatAnIndexDisagrees` and `TestForeignKeysPassOverTheLeftoversOfATableWithoutAKey` in `internal/sql/table/agreement_test.go`.
All were seen to fail without the fix. They make the damage themselves: no newer Dolt was run.

**Cost.** The first use of such an index after a start reads all rows too: roughly 104 ms in place of 23 for 500,000 in memory, and a download on a node that reads through.
