# A view that groups by an alias with a capital, and names it in `HAVING`, cannot be read

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** Every read gave error 1356. 9cc68fa read it.

**Cause.** `meaningInHaving` returns the bare name, whose capital the engine misses. `ResolveNames` spells such an alias
out, but saw only statements.

**Fix.** The query of a view is restated as a statement is (`engine/views.go`).

**Test.** `TestAViewResolvesNamesAsAStatementDoes` in `internal/sql/compat/views_test.go`, which fails without the fix.

**Cost.** None.
