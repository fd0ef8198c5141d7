# `voter add` of the lost primary's name revives a token that ended with its maker's password

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of [the fix for a promotion](promotion-keeps-token-of-old-password.md), at 431789e5. Before that fix the token never ended.

**How it showed.** The promoted node refused the token, and admitted replicas by it again from `voter add` on.

**Cause.** The token stayed in the log, and a member of its primary's name made any namesake of the maker count again.

**Fix.** A lone voter ends in the log each token of a users file that it would refuse.

**Test.** `TestATokenEndsWithAPasswordThatChangesBeforeAFollowerIsPromoted` in `test/operations`, seen to fail without the fix.

**Cost.** Such a token stays ended even if its primary returns with the same password.
