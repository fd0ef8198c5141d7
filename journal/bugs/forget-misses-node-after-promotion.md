# After a promotion, a stopped node cannot be forgotten

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of a fresh fix, at 86852e7.

**How it showed.** Its name was refused as a typo, a pattern passed over it, and it came back and read later rows.

**Cause.** A promoted follower starts with an empty roster.

**Fix.** A name is always shut out, and the complaint about a typo is only made while the roster is complete. After a
promotion a pattern also covers listed names that the cluster has not seen.

**Test.** `TestAStoppedNodeCanBeForgottenAfterAPromotion` in `test/operations`. It was seen to fail without the fix.

**Cost.** After a promotion, a new listed node under a forgotten pattern needs `forget --undo NAME`.
