# A foreign key that a merge renumbered comes back after its drop

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [merge-refuses-unnamed-keys](merge-refuses-unnamed-keys.md). No release had it.

**How it showed.** After such a merge each side dropped its own `c_ibfk_1`. The next merge gave main its key again, whose cascade deleted a
row.

**Cause.** Later merges still paired keys by name, and took the two drops for one.

**Fix.** Numbered keys are paired by their definitions.

**Test.** `TestNoMergeBringsBackAnUnnamedKeyThatItsBranchDropped`, seen to fail.

**Cost.** None.
