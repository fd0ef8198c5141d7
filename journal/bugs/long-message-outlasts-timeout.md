# A long message keeps a commit, and its branch, busy past the timeout

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of users' limits, at 10173b19.

**How it showed.** A message of 1.6 MB that repeated `Revert "` ran far past a timeout of 1 s, and the branch's other writers waited.

**Cause.** Each commit unwrapped its message as a revert of a revert, and searched all the rest at each level.

**Fix.** A commit no longer reads its user's message: see [notes-of-a-commit](../notes-of-a-commit.md). Of a stored message from elsewhere, eight levels are unwrapped.

**Test.** `TestAMessageOfAMillionRevertsIsRead` in `sql/vcs`. Before, a fiftieth of that message took 0.5 s, and the time was quadratic.

**Cost.** None.
