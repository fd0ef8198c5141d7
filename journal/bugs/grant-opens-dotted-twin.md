# A grant on `istanbul` also opens the database `İstanbul`

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** A user with a grant on one read, wrote and dropped the other.

**Cause.** Patterns match by `strings.ToLower`, and the check for twins and SQL by `strings.EqualFold`. The two differ
for İ and for a final sigma.

**Fix.** `reflog.Fold` joins both rules. No database can be created that has another's fold, and protections match by
it. Grants were stored in lower case, so their own rule cannot change without revoking some. The checks run where a
proposal is made, since an old Raft log must replay to the same entries. A pair that exists already has
[a fix of its own](old-lookalikes-share-grants.md).

**Test.** `TestNamesKeepTheirMeaning` in `test/operations/rights_test.go`. It fails on the program of 9cc68fa.
`TestAProtectionHoldsUnderEverySpellingThatSQLTakes` in `internal/model/access` has the sigma.

**Cost.** None.
