# A commit that a promotion gave up, and that was pushed again, is not copied to a new voter

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of promotions, at c362d64, after a reading of the code.

**How it showed.** A push was lost in a promotion and sent again, with the same hash. Its branch was then deleted by
mistake. A new voter called itself whole without the commit, and once the old voter was removed, `undo` could not bring
40,000 confirmed rows back.

**Cause.** The commits that promotions had given up were a set without positions. So such a hash was excused also in the
entries after the promotion, unless a live ref was at it.

**Fix.** A hash is excused only up to the entry that lists it. Copies, the filling in of an old log and `verify` share
that rule.

**Test.** `TestACommitThatWasGivenUpIsNeededOnceItIsPushedAgain` in `internal/store/lost_test.go`. It fails without the
fix.

**Cost.** A store that has already missed such a commit now fails `verify`, until that entry is pruned.
