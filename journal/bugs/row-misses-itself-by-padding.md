# A row that refers to itself with trailing spaces is refused

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of writes, as a lead, at 41a8bc7, and then a comparison with MySQL 9.6.

**How it showed.** `INSERT INTO t VALUES ('a', 'a ')` got error 1452 under `utf8mb4_general_ci`, though a reference to
another row was found.

**Cause.** The engine compares the two columns of such a row by their types, which count the spaces.

**Fix.** It is given types that compare as a statement does.

**Test.** `TestARowRefersToItselfUnderItsCollation` in `internal/sql/compat/writes_test.go`, which fails without the
fix.

**Cost.** None.
