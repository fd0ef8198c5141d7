# A foreign key that has been dropped still deletes children

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of foreign keys, at 49fb151c.

**How it showed.** `CASCADE` was replaced by `RESTRICT`. A transaction that had been open deleted the parent and
committed, and all children were gone.

**Cause.** Keys are stored outside a table's schema, which was all that a replay compared.

**Fix.** A replay clashes if a key of a table that the transaction used differs between the commit that it read and the
head (`vcs/redefinitions.go`).

**Test.** `TestATransactionClashesWithAChangeOfWhatItsWritesMean`, and the seeded
`TestAReplayUnderForeignKeysGivesWhatARunOnTheHeadWould`.

**Cost.** Such transactions get error 1213. An autocommit statement runs again.
