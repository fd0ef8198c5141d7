# A join on BETWEEN ignores the WHERE, so a SELECT counts and a DELETE removes rows that do not match

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** `sales` has an index on `day`, a paid row and a void one in the same term. Run `DELETE sales FROM
sales JOIN terms ON day BETWEEN first_day AND last_day WHERE state = 'void'`. Or sum the paid sales over that join, or
UPDATE the void ones. The DELETE removes the paid row too, and the UPDATE changes it. The sum of paid sales is 109 and
not 10. There is no error. Every condition on the table of the indexed column is dropped. `>=` with `<`, LEFT JOIN, and
a primary key as that column do the same. Without the index all are right.

**Cause.** At 9cc68fa: go-mysql-server: sql/memo/exec_builder.go:131 builds the left side of a range heap join from the
index alone, and leaves out its child, which has the filter. internal/sql/compat neither corrects nor turns off that
join.

**Fix.** [Our own planner](../our-own-join-planner.md) replaces the range join. Sorted rows only propose
pairs, and each condition is tested once.

**Test.** `TestAJoinTestsEachConditionAndNoOther` in `internal/sql/compat/planner_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** One side of such a join is kept in memory.
