# A UNION of three parts gives two columns one value, if its first part has two columns of one name

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of generated SQL, model-run, at 9cc68fa.

**How it showed.** `INSERT INTO stock SELECT 70, 1, 1 UNION ALL SELECT 80, 2, 3 UNION ALL SELECT 900, 300, 4`. The
second row is stored as (80, 3, 3), with no warning.

**Cause.** At 9cc68fa: (read) That of `union-of-parameters-mixes-columns`, which shows that it needs no parameters.

**Fix.** The casts and the ORDER BY of a set operation find each column by its place, and never by its name
(`setoptypes.go`, `positions.go`).

**Test.** `TestASetOperationKnowsItsColumnsByPlace` in `internal/sql/compat/setoptypes_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
