# A plain writer replaces a protected default branch

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** With main protected, a writer made a scratch branch the default, and every reader got its rows.

**Cause.** Choosing the default needed only `read-write` on the database.

**Fix.** It needs an admin if the present default is protected.

**Test.** `TestNamesKeepTheirMeaning` in `test/operations/rights_test.go`, which fails on 9cc68fa at an earlier step.
The steps alone fail there too.

**Cost.** None.
