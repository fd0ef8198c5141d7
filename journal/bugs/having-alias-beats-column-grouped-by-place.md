# `HAVING` takes an alias before a column that is grouped by its place

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at cb104de. It came with an earlier fix, and is in no release.

**How it showed.** `SELECT c AS k, SUM(q) AS c ... GROUP BY 1 HAVING c > 1` filtered by the sum. A name that two keys share took the first.

**Cause.** A key was looked up only by its name, and without regard to parentheses or to a second match.

**Fix.** A key may be a place. A name that fits two keys is left to the engine, which refuses it.

**Test.** `TestHavingFindsAColumnThatIsAResultUnderAnotherName` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** None.
