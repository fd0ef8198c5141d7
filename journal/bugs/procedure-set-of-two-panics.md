# A procedure with `SET a = 1, b = 2` fails with an internal error

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of stored procedures beside MySQL 9.6, after cac4094b.

**How it showed.** Its `CALL` got error 1815, in 9cc68fa too.

**Cause.** The engine's planner converts the body for its own interpreter, and panics on such a `SET`.

**Fix.** The parser makes a block of single assignments of it. MySQL too runs them one by one, and a handler continues
at the next.

**Test.** `TestAProcedureSetsSeveralVariablesInTurn` in `internal/sql/server/procedures_test.go`, which fails without
the fix.

**Cost.** None.
