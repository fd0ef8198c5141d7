# Undoing the delete of a branch stops inserts into main's new table

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at 431789e5. With a narrow pattern, no release had it.

**How it showed.** A table was made again with a `SMALLINT` key. Then an undo brought back a branch with the old one, or moved main for
another reason. Each insert got error 1467.

**Cause.** The [first fix](undo-by-uses-up-new-counter.md) asked what the restored refs have. But the harm is to the table that is
there now.

**Fix.** It asks what the branches have now.

**Test.** `TestNoCeilingComesBackOverANewTable`, seen to fail.

**Cost.** None.
