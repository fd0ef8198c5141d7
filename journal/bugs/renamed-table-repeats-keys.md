# A table that is renamed on one branch generates the same `AUTO_INCREMENT` values as on the others

- **Root:** 7
- **Grade:** 2
- **State:** partly fixed

**Found by** a model-run test of leads from earlier tests, at cffe5d5.

**How it showed.** Main renamed `t` to `x`, and a branch did not. Both then generated 4 and 5. Once main had renamed it
back, the rows of the two had the same keys, and a merge took those that were equal in every column for one row. On one
branch alone, no value came twice.

**Cause.** There is one counter for each name of a table.

**Fix.** A merge loses no such row any more. It reads from history under which names each side has raised the table's
next value. If those differ, any key that both sides added is a clash, even where the rows are equal.

A draw also passes over the values that the table has on any branch under another name (`internal/sql/table/othernames.go`). It
knows the table by its column's tag, so this holds for a rename from Dolt too. It looks only at a branch that lacks the name, and
there only at the names that its own branch lacks, so that after `RENAME TABLE t TO old; CREATE TABLE t` the new one counts from 1.

A value that is not committed yet is on no branch, so it can still repeat. Only one counter for both names would prevent that.
These ways to have one were weighed, and none was built:

- A counter for each column's tag would not be shared with the voters of an earlier release, nor have their ceilings.
- A record in the log that the table with this name and tag draws from the counter of `t` would survive a swap of names.
  But after `RENAME TABLE t TO old; CREATE TABLE t` the two would share a counter, and the new one would not count from 1
  as in MySQL. Writing the record only while another branch has `t` misses a branch that is made later from an older
  commit, and either way it misses a rename that comes from Dolt.
- A range of `t`'s values that the rename sets aside only puts the repeat off.

**Test.** `TestEqualRowsWithKeysFromTwoCountersAreNotTakenForOne` in `internal/sql/compat/mergehistory_test.go` fails
without the fix. So does `TestATableWithTwoNamesGeneratesNoKeyTwice` in `renamedkeys_test.go` beside it.
`TestOverlappingInsertsUnderTwoNamesGenerateNoKeyTwice` shows the rest, as an expected failure.

**Cost.** That of [reading the history](q13-merge-into-column-added-again.md). A row that was really added on both sides,
as by a cherry-pick, also clashes in such a table. A draw reads the tables that only another branch has, if that branch has
moved and lacks the name.

**Known issue.** While a table has different names on two branches, transactions that overlap can generate the same `AUTO_INCREMENT`
value on both. So can any, if one of the branches has given the other's name to a second table. A merge then refuses those rows as clashes.
Rename the table on all branches before inserting.
