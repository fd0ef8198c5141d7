# A text in a user variable loses its collation

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL, during [a fix](json-text-in-subquery-overrides-collation.md). It is older than
that fix.

**How it showed.** Under `utf8mb4_0900_ai_ci`, after `SET @v = 'red'`, `SELECT @v = 'RED'` and `SELECT name = @v` gave 0 for
MySQL's 1. Nine conditions of `SELECT`, `UPDATE` and `DELETE` with that variable agreed with MySQL.

**Cause.** The engine takes a variable's type from its Go value.

**Fix.** `SET` and `INTO` hand the session the text together with its derived type (`compat/typing/uservariables.go`), and
[the pass](../one-rule-of-collations.md) ranks a variable with a column. The bug was worse than it first looked: `HAVING name = @v`
lost rows, and `SET name = IF(name = @v, ...)` stored wrong values.

**Test.** `TestAVariableKeepsItsCollation` in `internal/sql/compat`.

**Cost.** As in MySQL, `name = @v` gets error 1267 if the two have different collations that both ignore case. On a binary connection
it heeds case, and so cannot use an index that does not.
