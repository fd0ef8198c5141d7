# After each start, the first search of an index under a Unicode collation reads all of it

- **Grade:** 3
- **State:** fixed

**Found by** the developers, who listed it among the known issues without a test.

**How it shows.** One lookup reads every chunk of the index. A node that reads through downloads it.

**Cause.** Only a look at all keys shows that [no newer Dolt has misplaced one](upgraded-dolt-misplaces-keys.md), and a node forgets what it has checked when it stops.

**Fix.** A table that we write has a [seal](../sealed-tables.md), and needs no check. For any other, [notes on disk](../a-notebook-of-checks.md) spare all checks but a node's first with each release.

**Test.** `TestTheFirstSearchAfterAStartReadsLittleOfATreeThatWasChecked` and `TestWhatANodeHasCheckedIsNotReadAgainAfterAStart`, which count chunks.
