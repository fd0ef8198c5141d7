# The feed missed a formula whose input got other places

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the change feed, at 49fb151c.

**How it showed.** `MODIFY price DOUBLE(8,2)` changed the virtual `CONCAT(price * 3)`, and the feed listed no row.

**Cause.** No stored byte and no formula had changed.

**Fix.** The declared types of a virtual column and of its inputs are compared too.

**Test.** `diffidentity.txt` in the scripts of `internal/sql/server`.

**Cost.** Such a change lists every row.
