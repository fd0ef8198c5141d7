# `undo --by` searches all branches for each new one

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at d7880a28. 49fb151c did not have it.

**How it showed.** With 40,000 branches, and 3,000 new ones made from them, a plan took 25 s.

**Cause.** To learn whether a commit was there before, it asked each old head in turn.

**Fix.** It keeps a set of the old commits, which begins with the heads. Each search goes one commit further down, so short branches soon
need no asking (`undo/ancestry.go`).

**Test.** `TestAnAncestryKnowsWhatItsHeadsReachWithoutAskingEachOfThemEveryTime`, which counts heads, and fails if the set does not grow.

**Cost.** Memory for up to a million hashes.
