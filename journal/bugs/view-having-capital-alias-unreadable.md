# A view that groups by an alias with a capital, and names it in `HAVING`, cannot be read

- **Root:** 6
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** Every read gave error 1356. 9cc68fa read it.

**Cause.** Inferred: `meaningInHaving` returns the bare name, whose capital the engine misses in a view.

**Fix.** None yet.

**Test.** A case in `internal/sql/compat/differences_test.go`, an expected failure.

**Cost.** None.

**Tries that failed.** A parser for views, which restates a view's text as statements are restated, mended this. But it hid the
corrected parser from two checks of its type, so that a plain `DELETE` removed wrong rows, and it was left out.

**Known issue.** A view that groups by an alias with a capital letter and names it in `HAVING` gives error 1356, which it did not
in 9cc68fa. Spell the alias in lower case.
