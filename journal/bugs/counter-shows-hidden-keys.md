# `SHOW CREATE TABLE` gives a limited user the highest key of a hidden branch

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** A reader of an empty release saw `AUTO_INCREMENT=424243`.

**Cause.** One counter serves all branches, and was shown without regard to grants.

**Fix.** A reader of only some refs sees the revision's own number. A user who may write learns the counter from any
generated key, which cannot be avoided while branches share it, and the manual lists that.

**Test.** `TestAReaderOfAReleaseSeesNoCounterOfMain` in `test/operations/rights_test.go`. It fails on the program of
9cc68fa.

**Cost.** None.
