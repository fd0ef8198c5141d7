# A column called `@id` is read in the place of the variable @id

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** ``DELETE FROM places WHERE `@id` = @id`` emptied the table.

**Cause.** The parser gives both the same syntax, and the planner tries columns first.

**Fix.** The two are told apart among the tokens, and in the syntax a variable always has backquotes after its `@`. A
missing column of such a name gets error 1054, where it used to be read as the variable.

**Test.** `TestAVariableIsNotTheColumnOfItsName` in `internal/sql/compat/uservariables_test.go`.

**Cost.** None.
