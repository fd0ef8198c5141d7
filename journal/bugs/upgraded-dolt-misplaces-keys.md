# A search misses the keys that an upgraded Dolt has misplaced

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test with a stand-in for Dolt 2.7.8, which wrote to trees in the older order. Open at ed8b7efd.

**How it showed.** In 3 of 24 trees of 9,000 keys, lookups missed 11 to 50 ordinary keys. A `DELETE` counted such a row and left it, and a unique key took a twin.

**Cause.** A tree's order was checked only once a search had met a key with an invisible character. But such a key sends others astray, and need not lie on their path afterwards.

**Fix.** Every tree under a Unicode collation is [checked whole before it is searched](../keys-in-two-orders.md). An index that [disagrees with its table](lost-entry-and-leftover-cancel.md) is refused by name.

**Test.** `TestKeysThatAnUpgradedDoltMisplacedAreFound`, `TestAStrayIsFoundInATreeWithoutAnOddKey` and `TestWhatDoltWroteAfterMissingAKeyGivesNoWrongAnswer` in
`internal/sql/table/otherorders_test.go`. All three were seen to fail without the fix. No newer Dolt was run.

**Cost.** The first search of such an index after a start reads all of it: roughly 33 ms for 500,000 keys in memory, and a download on a node that reads through.
