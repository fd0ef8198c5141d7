# A join of four tables with commas drops a condition of the WHERE, so a DELETE removes rows that do not match

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `DELETE reminders FROM payments, parcels, reminders, orders WHERE payments.order_id = orders.id AND
parcels.order_id = orders.id AND reminders.order_id = orders.id AND paid >= total`. Order 1 is paid, and order 2 only in
part. The reminder of order 2 goes too. The SELECT gives both orders. `paid >= total` is nowhere in the plan. It depends
on the order of the tables and on their sizes: here 4 of the 24 orders are wrong. Of 3,000 random joins of three or four
tables on one key, 27 were wrong. Those that were read all had four tables and commas.

**Cause.** At 9cc68fa: go-mysql-server, sql/memo/join_order_builder.go. A comma is a cross join, which makes calcTES
(:1014) tie a condition to more tables than it names. The inferred equalities of ensureClosure (:360) then allow an
order in which no join fits it (:1134), and it is left out. internal/sql/compat/joinconditions.go:28 repeats conditions
only if there is an outer join.

**Fix.** [Our own planner](../our-own-join-planner.md) infers no condition, and places each by the ids of its columns.

**Test.** `TestAJoinTestsEachConditionAndNoOther` in `internal/sql/compat/planner_test.go`. The test as a whole was seen
to fail against the program of 9cc68fa, and so was this bug's script.

**Cost.** That of the planner.
