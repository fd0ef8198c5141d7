# An open transaction escapes a new foreign key

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of foreign keys, at 49fb151c.

**How it showed.** A `RESTRICT` key was added. A transaction that had been open deleted a parent, used its key again,
and committed. The child had another parent.

**Cause.** A replay tested a new key only by looking for orphans.

**Fix.** A replay clashes if a key of a table that the transaction used differs between the commit that it read and the
head (`vcs/redefinitions.go`).

**Test.** `TestATransactionClashesWithAChangeOfWhatItsWritesMean`, and the seeded
`TestAReplayUnderForeignKeysGivesWhatARunOnTheHeadWould`.

**Cost.** Such transactions get error 1213. An autocommit statement runs again.
