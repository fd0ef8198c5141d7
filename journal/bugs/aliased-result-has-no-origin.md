# A column under an alias names no table, so a driver cannot write it back

- **Grade:** 3
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6, at 49fb151c.

**How it showed.** The description of `SELECT id AS a` had neither a table, nor the column's own name, nor the mark of a key, which JDBC's
updatable results need.

**Cause.** The engine's schema forgets them at an alias.

**Fix.** They are taken from the plan (`naming/aliasedcolumns.go`), also for a prepare and a fast lookup.

**Test.** `TestAnAliasedResultNamesItsColumn` in `internal/sql/engine`.

**Cost.** None.
