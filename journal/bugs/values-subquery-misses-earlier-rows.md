# A subquery in a later row of `INSERT ... VALUES` does not see the earlier rows

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of SQL, as a lead, and then a comparison with MySQL 9.6.

**How it showed.** `INSERT INTO t VALUES (2, (SELECT MAX(a) + 1 FROM t x)), (3, (SELECT MAX(a) + 1 FROM t y))` stored
the same `a` twice.

**Cause.** A statement's changes are shown only at its end.

**Fix.** They are also shown before each row that has a subquery on the table. A statement that fails later is undone
whole.

**Test.** `TestASubqueryInValuesSeesTheEarlierRows` in `internal/sql/compat/writes_test.go`, which fails without the
fix.

**Cost.** Each such row costs about what a statement of its own does inside a transaction.
