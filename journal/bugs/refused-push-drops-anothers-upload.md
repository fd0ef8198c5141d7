# A refused push makes a lawful push of the same commit fail

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of the code, at 9cc68fa, and then shown with Dolt.

**How it showed.** One commit was pushed to a new branch and, at the same moment, by force to a protected one. The
lawful push failed in 4 of 40 rounds, with HTTP status 409 in the one that was read.

**Cause.** A refused push dropped every upload that it had drawn on, though another push had been told that those chunks
were here.

**Fix.** It drops only those that are damaged or no longer whole. The same 40 rounds had no failure.

**Test.** `TestARefusedPushLeavesTheUploadsThatAnotherReliesOn` in `internal/dolt/remote`. Seen to fail without the fix.

**Cost.** A refused push reads its uploads once more, and they stay until they expire or their room is needed.
