# A push to a hidden branch retries for ever

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** Dolt took most of a core on the leader, which also showed that the name exists.

**Cause.** The ref was not in the user's root, so it seemed to have changed at every try. Rights were checked later.

**Fix.** The rights on each pushed ref are checked first.

**Test.** `TestAPushToAHiddenBranchIsRefusedAsToAnAbsentOne` in `internal/dolt/remote`. It was seen to fail without the
fix.

**Cost.** None.
