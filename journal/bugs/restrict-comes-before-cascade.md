# A key that restricts refuses a child that a cascade would delete first

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL statements.

**How it showed.** Tasks refer to their project with a cascade, and to their tenant without. Deleting a tenant, which
cascades to its projects, got error 1451.

**Cause.** The engine tests all keys that restrict before it runs any action.

**Fix.** The keys act in InnoDB's order, which is by name (`table/actionorder.go`). MySQL 9.6 by default allowed each
order that was tried, and with `innodb_native_foreign_keys` it refuses what we still refuse. The stricter of the two was
chosen, since it deletes nothing that either would keep.

**Test.** `TestAKeyThatRestrictsComesInItsTurn` in `internal/sql/compat/alterdependents_test.go`.

**Cost.** None.
