# An index that a newer Dolt has ordered otherwise cannot be searched if it is too large to sort in memory

- **Grade:** 3
- **State:** open

**Found by** the developers, who listed it among the known issues without a test.

**How it shows.** Searches, diffs and writes are refused, with the index's name. Scans work.

**Cause.** Such an index is searched through [a sorted copy](../keys-in-two-orders.md), which is kept only in memory.

**Fix.** None was tried. The copy could be sorted and kept on disk.

**Test.** The expected failure `TestATreeInAnotherOrderIsSearchedEvenIfItDoesNotFitInMemory`, which lowers the room for copies.
