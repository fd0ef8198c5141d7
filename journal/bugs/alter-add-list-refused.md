# `ALTER TABLE t ADD (y INT, z INT)` gets a syntax error

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of `ALTER TABLE`.

**How it showed.** The statement got error 1064. MySQL adds both columns.

**Cause.** The parser takes only one definition in those parentheses.

**Fix.** Each definition is given an `ADD` of its own (`compat/addedlist.go`).

**Test.** `TestAnAlterAddsAListOfColumns` in `internal/sql/compat/addedlist_test.go`.

**Cost.** Such a statement is parsed twice.
