# A change of the default branch fails the writers of the old one

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** Writers of `shop/main` got 1213, "main was deleted and created again", while a hot row was written through the
bare name.

**Cause.** A second run resolved to the new default, but put its commit into the old branch's queue.

**Fix.** A place serves only a draft of its own branch (`sql/vcs/rerun.go`).

**Test.** `TestASecondRunOnAnotherDefaultBranchStaysOutOfTheOldQueue`.

**Cost.** None.
