# A lookup names a column with the comma before it

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of lookups, at 10173b19.

**How it showed.** With a space or a new line before the comma, `SELECT id , tags->>'$.name' ... WHERE id = 1` named its column `, tags->>'$.name'`. A client that reads by name missed it.

**Cause.** A name that has a literal in it is made for each statement from the parser's text, and that lacked the correction which the planner's names get.

**Fix.** Both places that take such a text use that correction.

**Test.** `TestALookupIsNamedAsByThePlannerWhateverItsSpacing` in `internal/sql/server`, seen to fail without the fix. It compares all bytes, for six kinds of item and six spacings.

**Cost.** None.
