# A joined `UPDATE` that copies a value and then clears it copies the cleared value

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of writes and schema changes beside MySQL 9.6, at 41a8bc7.

**How it showed.** `UPDATE card c JOIN account a ... SET a.balance = a.balance + c.amount, c.amount = 0` added 0, and
the amount was gone from both tables. 9cc68fa added it, and so does MySQL if its plan begins with `account`.

**Cause.** [The one write path](../one-write-path.md) ran all assignments to the first table of the `FROM` first, and
the others saw them.

**Fix.** An assignment to another table sees only those of the first table that are written before it. MySQL promises no
order here, and gives the cleared value under some plans.

**Test.** `TestAnAssignmentSeesNoneThatIsWrittenAfterIt` in `internal/sql/compat/writes_test.go`, which fails without
the fix.

**Cost.** An `UPDATE` of several tables copies the joined row once for each assignment to the first.
