# A quoted user variable is another variable after INTO and USING

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** ``SELECT ... INTO @`v` `` left ``@`v` `` NULL, which an `UPDATE` then stored. `SELECT @'v'` was NULL
too.

**Cause.** The planner keeps the backquotes as a part of the name in those places. The scanner reads `@'v'` as a
variable without a name, and an alias.

**Fix.** The session takes the quotes off, in the one place where it reads and writes variables. The other quotes are
restated as backquotes, and a name that the scanner cannot read is refused.

**Test.** `TestQuotesAreNoPartOfAVariablesName` in `internal/sql/compat/uservariables_test.go`.

**Cost.** None.
