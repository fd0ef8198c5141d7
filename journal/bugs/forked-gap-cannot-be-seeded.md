# A follower that has stopped at a fork and lacks a commit cannot be seeded

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** `seed` said to wait until it was whole, which it never would be. The runbook's next step emptied it.

**Cause.** A seed had to be whole.

**Fix.** A node that has stopped is seeded as it is, and `verify --data` says that the result is no backup. The runbook
and the status say to move the directory aside.

**Test.** `TestANodeAtAForkIsSeededEvenIfItLacksData` in `test/operations`, seen to fail with the fix taken out. The
script that first showed it passes.

**Cost.** None.
