# A branch of the same name hides a protected tag

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** By create, copy or rename, a writer gave readers of a release other rows.

**Cause.** A bare name means the branch, and a protection only looked at deletes and forced moves.

**Fix.** Every proposal is checked for that before it is submitted, and gets a guard against a tag that comes first.

**Test.** `TestNamesKeepTheirMeaning` in `test/operations/rights_test.go`. It fails on the program of 9cc68fa.
`TestNoBranchHidesAProtectedTag` in `internal/model/access` forces the race.

**Cost.** None.
