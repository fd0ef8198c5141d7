# A dolt_commit without -a owns the writes of other sessions, and its revert deletes them

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 9cc68fa.

**How it showed.** A bot's autocommitted row was blamed on an editor, and her revert removed it.

**Cause.** A commit with no edits of its own adopted every unnamed commit at the head of its branch.

**Fix.** A session remembers its own latest run of unnamed commits on each branch, and adopts only that. If another's
commit lies among or after them, the call is refused. `-a` still takes all. See [commits that own earlier
writes](../commits-that-own-earlier-writes.md).

**Test.** "without -a a commit owns only the writes of its own session" in `internal/sql/server/testdata/owning.txt`. It
was seen to fail without the fix.

**Cost.** A pool that writes on one connection and calls `dolt_commit` on another must pass `-a`, as it must in Dolt.
