# dolt_diff_t lists a change twice after a commit that owns earlier writes

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 9cc68fa.

**How it showed.** Each adopted write appeared under its unnamed commit, and again under the named one.

**Cause.** The walk of history took such a commit for a merge.

**Fix.** The tables that list changes leave out adopted commits, and the manual says what Dolt does with such a commit
in a clone.

**Test.** "each change is listed once, under the commit that owns it" in `internal/sql/server/testdata/owning.txt`. It
was seen to fail without the fix.

**Cost.** None.
