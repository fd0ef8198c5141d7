# A promotion changes the default branch with no error

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** a review of the core, and shown by an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** A promotion deleted `main`, which had never been recorded as the default. The bare name then served
another branch.

**Cause.** Without a record, the default is the best branch that exists.

**Fix.** The entry that deletes such a default also records it, so the bare name gives error 1049 until a user chooses
another.

**Test.** `TestAPromotionLetsNoOtherBranchBecomeTheDefault` in `test/operations`, seen to fail with the fix taken out.
The script that first showed it passes.

**Cost.** None.
