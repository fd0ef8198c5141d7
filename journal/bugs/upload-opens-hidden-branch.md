# A limited user reads hidden rows from another user's upload

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of users, grants, protections and the Dolt connectors, model-run, at 9cc68fa.

**How it showed.** After `dolt backup sync`, a guest downloaded the hidden main, given its hash.

**Cause.** The uploads of all users of a database counted as readable, so that a push could read back its own.

**Fix.** A limited user reads, is told of, and builds on only its own uploads.

**Test.** `TestALimitedUserGetsNothingOfAnothersUpload` in `internal/dolt/remote`. It was seen to fail without the fix.

**Cost.** None.
