# A branch that comes first hides a protected tag

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of a fresh fix, at 98a6a40.

**How it showed.** A writer made the branch v2, the admin then tagged v2, and the name gave the branch's rows.

**Cause.** Only the creation of a branch was checked.

**Fix.** Whichever comes second is refused, also within one proposal. A pair that is older than its protection stays,
and its name goes on meaning the branch.

**Test.** `TestNoBranchHidesAProtectedTag` in `internal/model/access`. It was seen to fail without the fix.

**Cost.** A mirror whose source makes such a pair [withholds the second](protected-namesake-stops-mirror.md).
