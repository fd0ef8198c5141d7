# Two transactions both hold a lock row that each adds and removes

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run checker of clients' histories under load, at 10173b19.

**How it showed.** Each inserted the same lock row, saw that a seat was free, booked it and deleted the row. Both committed. MySQL 9.6 books once.

**Cause.** Such a row only joined the footprint, which the rival's commit never touches. The commit did not say that it had held the row.

**Fix.** The row goes into the commit's lock mark, so a rival that wrote it has its later reads checked (`sql/table/protect.go`). A unique value
that is taken and given up marks its table, since the rival may hold it in another row.

**Test.** `TestARowThatIsAddedAndRemovedInOneTransactionGuardsTheReadsBetween`.

**Cost.** Another writer of that table may now clash over rows that it read after its write, and that did change.
