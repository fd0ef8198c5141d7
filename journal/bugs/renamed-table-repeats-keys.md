# A table that is renamed on one branch generates the same `AUTO_INCREMENT` values as on the others

- **Root:** 7
- **Grade:** 2
- **State:** open

**Found by** a model-run test of leads from earlier tests, at cffe5d5.

**How it showed.** Main renamed `t` to `x`, and a branch did not. Both then generated 4 and 5. Once main had renamed it
back, the rows of the two had the same keys. On one branch alone, no value came twice.

**Cause.** There is one counter for each name of a table.

**Fix.** None. Three were weighed, and none was built. A counter for each column's tag would not be shared with the
voters of an earlier release. A record that `x` draws from the counter of `t` fails when two tables swap names. A range
of `t`'s values that the rename sets aside only puts the repeat off.

**Test.** `TestATableThatWasRenamedAndBackSharesNoKeyWithABranch` in `internal/sql/compat/mergedvalues_test.go`, an
expected failure.

**Cost.** None.

**Known issue.** While a table has different names on two branches, both can generate the same `AUTO_INCREMENT` values.
Once the names agree again, a merge reports such rows as clashes, or takes them for one if they are equal in every
column. Rename the table on all branches before inserting.
