# A table that is renamed on one branch generates the same `AUTO_INCREMENT` values as on the others

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of leads from earlier tests, at cffe5d5.

**How it showed.** Main renamed `t` to `x`, and a branch did not. Both then generated 4 and 5. Once main had renamed it
back, the rows of the two had the same keys, and a merge took those that were equal in every column for one row. On one
branch alone, no value came twice.

**Cause.** There is one counter for each name of a table.

**Fix.** A merge loses no such row any more. It reads from history under which names each side has raised the table's
next value. If those differ, any key that both sides added is a clash, even where the rows are equal.

A draw also passes over the values that the table has on any branch under another name (`internal/sql/table/othernames.go`). It
knows the table by its column's tag, so this holds for a rename from Dolt too. That left the values that are not committed yet, which are on no branch.
So a range is now reserved in the counters of all the names that the draw has found, by one command of the group, and their ceilings rise with it. Of two
draws under different names, the later always sees the branch of the earlier, and so shares a counter with it.

These were weighed, and not built:

- **A counter for each column's tag** was the plan. But a tag comes from the name under which the table was created. After `CREATE TABLE tmp`, `RENAME TABLE tmp TO roads`
  and the same again for `kinds`, the two would share a counter for ever, and a `TINYINT` key would be used up by the other table's rows. After
  `RENAME TABLE t TO old; CREATE TABLE t` the new table would not count from 1 as in MySQL. Stored counters, ceilings, leaps and spent ranges would all need a migration.
- A record in the log that the table with this name and tag draws from the counter of `t` has the second of those faults, and misses a rename that comes from Dolt.
- A range of `t`'s values that the rename sets aside only puts the repeat off.

The same tags make it hard to tell a renamed table from another. If each branch has only one of the two names, the tag decides. If one has both, all columns must agree.
If both have both, they are two tables. A counter that is dropped, because no branch has its name any more, makes the node look at the branches again.

**Test.** `TestEqualRowsWithKeysFromTwoCountersAreNotTakenForOne` in `internal/sql/compat/mergehistory_test.go`, those in `renamedkeys_test.go` beside it, and
`TestARenamedTableGoesOnAboveTheCounterOfItsFormerName` in `internal/sql/server/clash_test.go`. The last, and
`TestOverlappingInsertsUnderTwoNamesGenerateNoKeyTwice`, were seen to fail without the shared reservation.

**Cost.** That of [reading the history](q13-merge-into-column-added-again.md). A row that was really added on both sides,
as by a cherry-pick, also clashes in such a table. A draw compares the list of tables of each branch that has moved with its own. Inserts that alternate between the two names
leave gaps, and each takes a round of the group, as on two voters.
