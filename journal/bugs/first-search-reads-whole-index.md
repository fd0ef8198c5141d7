# After each start, the first search of an index under a Unicode collation reads all of it

- **Grade:** 3
- **State:** open

**Found by** the developers, who listed it among the known issues without a test.

**How it shows.** One lookup reads every chunk of the index. A node that reads through downloads it.

**Cause.** Only a look at all keys shows that [no newer Dolt has misplaced one](upgraded-dolt-misplaces-keys.md), and a node forgets what it has checked when it stops.

**Fix.** None is released. [Notes on disk](../unreleased/81774e5b/a-notebook-of-checks.md) would spare all checks but a node's first, which no fix can avoid.

**Test.** The expected failure `TestTheFirstSearchAfterAStartReadsLittleOfATreeThatWasChecked`, which counts chunks.
