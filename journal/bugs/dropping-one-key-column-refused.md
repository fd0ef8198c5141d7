# Dropping one column of a primary key of several is refused

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of `ALTER TABLE`.

**How it showed.** The statement got error 1105. MySQL keeps the rest of the key.

**Cause.** It was not implemented.

**Fix.** The rewrite takes the rest as the key, and refuses duplicates with error 1062.

**Test.** `TestDroppingAColumnLeavesTheRestOfThePrimaryKey` in `internal/sql/compat/alterdependents_test.go`.

**Cost.** None.
