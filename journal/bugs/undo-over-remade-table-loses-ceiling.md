# Undoing a table's drop and re-creation loses its counter's ceiling, and a promotion generates keys twice

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at e6dac32e. No release had it.

**How it showed.** After `DROP TABLE`, `CREATE TABLE`, an undo of both and a promotion, the keys of a deleted draft were generated
again.

**Cause.** [A fix](undo-of-branch-uses-up-new-counter.md) spared any table that a branch had, also one that this very undo replaces.

**Fix.** A branch that the undo deletes, or takes back to before the counter's end, does not count.

**Test.** `TestNoCeilingComesBackOverANewTable`, seen to fail.

**Cost.** None.
