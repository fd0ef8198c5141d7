# A push fails because a twin of it has finished first

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** the script of [another bug of such pushes](twin-pushes-fail.md), at ef08d2e. It had passed in earlier runs.

**How it showed.** One of 200 pushes of one commit to different branches got "the node no longer has the uploaded
files".

**Cause.** Twins upload the same file, under the same name. The first to commit freed it, between the other's upload and
its call to add it.

**Fix.** A file counts the pushes that have sent it and have yet to add it, and a commit frees it only if there are
none.

**Test.** `TestAnUploadOutlastsTheCommitOfATwinThatSentTheSameFile` in `internal/dolt/remote/leftovers_test.go`, which
forces that order. Seen to fail without the fix.

**Cost.** A file that a failed twin sent, or that was sent twice, stays until it expires, like the files of any failed
push.
