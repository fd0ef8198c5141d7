# Moving a foreign key's column is refused

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL statements.

**How it showed.** `MODIFY parent_id INT AFTER name` got error 3780.

**Cause.** The engine compares the new type with that of the column after which it goes.

**Fix.** The column is redefined in its place, and then moved in a step in which the engine sees no foreign key.

**Test.** `TestAForeignKeysColumnMoves` in `internal/sql/compat/alterdependents_test.go`.

**Cost.** A statement that also changes the column's values rewrites the table twice.
