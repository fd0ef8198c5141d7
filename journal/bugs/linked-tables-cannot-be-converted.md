# Tables with a foreign key on a text cannot be converted to another collation

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a model-run comparison of schema changes with MySQL 9.6, at adbe729a.

**How it showed.** The usual migration sets `foreign_key_checks = 0`, and runs `CONVERT TO` on each table. Both got error 3780.

**Cause.** No change of schema could leave the ends of a key with different collations, and one statement changes one table.

**Fix.** Without `foreign_key_checks` it may. Until the other table follows, the key is like one from Dolt that cannot be enforced: the
writes and merges that it would check are refused.

**What is left.** The engine refuses a `MODIFY` of such a column's collation, also without the checks. The manual says what to do.

**Test.** `TestTheTablesOfAForeignKeyAreConvertedInTurnWithoutChecks` in `internal/sql/compat/convertedkeys_test.go`, which fails without the fix.

**Cost.** None.
