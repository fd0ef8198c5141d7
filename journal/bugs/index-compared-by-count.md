# A lost entry and a leftover cancelled in an index's count

- **Grade:** 2
- **State:** fixed

**Found by** reading. Open at 49fb151c.

**How it showed.** An index that an upgraded Dolt had left with one entry too many and one too few was searched as if it
were sound, and the search missed a row.

**Cause.** An index was compared with its table only by count, and only if it had a column under a Unicode collation
itself. But Dolt edits every index by the row that it read from one.

**Fix.** If any tree of a table with a primary key is in doubt, the hashes of each index's entries must add up to those
that its rows call for. Otherwise it is refused by name. The sums of subtrees are kept, so a later version costs only
what has changed. A table that has lost its last such key elsewhere is not compared, nor is one without a primary key.

**Test.** `agreement_test.go` in `internal/sql/table`. It makes the damage itself: no newer Dolt was run.

**Cost.** The first use of such an index after a start reads all rows too, which is a download on a node that reads
through.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** reading. Open at 49fb151c.

**How it showed.** An index that an upgraded Dolt had left with one entry too many and one too few was searched as if it were sound, and the search missed a row.

**Cause.** An index was compared with its table only by count, and only if it had a column under a Unicode collation itself.

**Fix.** Every secondary index of a table with such a key is [compared with the rows](../keys-in-two-orders.md), and refused by name if it disagrees.
A table that has [lost its last such key](../keys-in-two-orders.md#what-is-left) elsewhere is not.
Nor is one without a primary key, where foreign keys now pass over leftovers as reads do.

**Test.** `TestALostEntryAndALeftoverDoNotCancel`, `TestOurWritesDoNotHideThatAnIndexDisagrees` and `TestForeignKeysPassOverTheLeftoversOfATableWithoutAKey` in `internal/sql/table/agreement_test.go`.
All were seen to fail without the fix. They make the damage themselves: no newer Dolt was run.

**Cost.** The first use of such an index after a start reads all rows too: roughly 104 ms in place of 23 for 500,000 in memory, and a download on a node that reads through.
