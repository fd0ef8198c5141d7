# A user with grants cannot push or fetch while other branches are being deleted

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** a test of users, grants, protections and the Dolt connectors, model-run, at 9cc68fa.

**How it showed.** Nearly every push failed with "dangling references", and nearly every fetch with "not found".

**Cause.** A head was judged by the present refs, and not by the root that the client had been given.

**Fix.** The search for a chunk starts from that root too.

**Test.** `TestTheHeadsOfALimitedUsersRootOutlastTheirBranches` in `internal/dolt/remote`. It was seen to fail without
the fix.

**Cost.** None.
