# A read with AS OF 'main' is not checked by FOR UPDATE or SERIALIZABLE

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** Two transactions counted no rows `AS OF 'main' FOR UPDATE`, and both inserted one.

**Cause.** `AS OF` opened a bare commit, which has no footprint.

**Fix.** Under a lock or `SERIALIZABLE`, such a commit puts its reads into the footprint of its branch.

**Test.** "a read AS OF a branch is checked by a locking clause, through a view too" in
`internal/sql/server/testdata/protection.txt`. It was seen to fail without the fix.

**Cost.** None.
