# A reset hides a rival that is under way

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** Two transactions at a distant voter locked the same rows, and both committed, if the leader meanwhile took an
unrelated commit and its `dolt_reset`.

**Cause.** The check passed over queued commits that did not follow its view's head, as they could not land. After the reset they
could.

**Fix.** That of [the killed commit](killed-commit-hides-rival.md). The group also refuses a write whose ref was forced after its
check: see [one check before a commit](../one-check-before-a-commit.md).

**Test.** `TestAResetHidesNoRivalUnderWay` and `TestAChangeAndItsResetBetweenTheCheckAndTheEntryClash`.

**Cost.** A commit that is under way during a reset of its branch is checked and sent again.
