# A view of MySQL's sample database cannot be created

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an earlier model-run test, and repeated at 9cc68fa.

**How it showed.** A text function of a subquery inside an aggregate gave error 1815, and `DEFINER=CURRENT_USER` gave 1064.

**Cause.** The first is that of [text-function-of-subquery-panics](text-function-of-subquery-panics.md). The parser lacks the
second.

**Fix.** The clause, which is the default, is dropped before parsing (`dropCurrentDefiner`).

**Test.** `TestAViewsDefinerMayBeTheCurrentUser` in `internal/sql/compat/querysyntax_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
