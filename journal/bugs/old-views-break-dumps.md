# A view of db34dfc over a long unnamed result stops a dump

- **Grade:** 3
- **State:** fixed

**Found by** a model-run review of the known issues, which scripted it, at 49fb151c.

**How it showed.** `mysqldump` got error 1054.

**Cause.** The view reads an inner result by its text. Showing the view takes the database out of that text, and gave an
alias only to a name of up to 64 characters.

**Fix.** A result that the view reads by its text gets its alias whatever its length.

**Test.** `TestAnOldViewThatReadsALongResultByItsTextCanBeDumped` in `internal/sql/compat/viewnames_test.go`.

**Cost.** None.
