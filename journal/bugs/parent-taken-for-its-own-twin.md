# An `UPDATE` that respells a parent's key runs no action for a child with the new spelling

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at 99cbeba9.

**How it showed.** Under `utf8mb4_general_ci`, a parent went from `'ab '` to `'AB'`, and its child `'ab'` stayed as it
was despite `ON UPDATE CASCADE` or `SET NULL`. 9cc68fa changes it, as InnoDB does.

**Cause.** The [search for a twin](cascade-takes-twins-children.md) runs after the update, and found the changed
parent itself.

**Fix.** The row that has just been taken from the sought key is no twin (`wasRespelt` in `table/finder.go`).

**Test.** `TestARespeltParentIsNotItsOwnTwin` in `internal/sql/compat/respeltparent_test.go`.

**Cost.** An update under a foreign key copies its row's key.
