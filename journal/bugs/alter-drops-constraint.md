# Several statements accept a constraint and then do not enforce it

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** Five statements accepted a constraint, and then a row that broke it.

**Cause.** The parser drops `ALTER CHECK`, and nothing read the `CHECK` of a `CHANGE` or the `REFERENCES` of an `ADD`.
The engine's `LIKE` loses prefixes, and a rewrite tested no checks.

**Fix.** Those constraints become clauses of their own, `LIKE` copies the stored definition, and a rewrite that changes
values tests the checks. `ALTER CHECK` gets error 1235.

**Test.** `TestADeclaredConstraintHolds` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
