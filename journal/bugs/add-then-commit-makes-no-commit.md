# dolt_add and dolt_commit make no commit of another connection's writes

- **Root:** 5
- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of a fix, and a comparison with 9cc68fa.

**How it showed.** The call gave the hash of the unnamed commit. It came with the fix of `k6-commit-owns-others`, and
was never released.

**Cause.** `dolt_add` did nothing.

**Fix.** It has the session's next `dolt_commit` own all unnamed commits, as `-a` does.

**Test.** "dolt_add has the next commit own the writes of other sessions, and no later one" in
`internal/sql/server/testdata/owning.txt`. It was seen to fail without the fix.

**Cost.** None.
