# A limited user's lawful push is refused

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** a test of the Dolt connector and the change feed, model-run, at 9cc68fa.

**How it showed.** After a forced push, pushing the same commits to another branch gave "no branch or tag reaches
chunk".

**Cause.** The node admitted to having a list of ancestors, and then would not let Dolt read it.

**Fix.** It admits only to chunks that the user may read.

**Test.** `TestWhatTheNodeAdmitsToHavingALimitedUserCanRead` in `internal/dolt/remote`. It was seen to fail without the
fix.

**Cost.** None.
