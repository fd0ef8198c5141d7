# An upsert through a unique key commits although another has since added a row with its primary key

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of racing statements, as a lead, and then a test of the SQL server.

**How it showed.** Under `SERIALIZABLE`, an upsert of (2, 1) changed the row (1, 1) through its unique key. Another
transaction added the row 2 meanwhile, which the upsert would then have changed instead. Both committed.

**Cause.** The row that refused the insert counted as read, but not the primary key that was found free before it.

**Fix.** That key counts as read too. So does a free value in a unique key that MySQL may try earlier.

**Test.** `TestAnUpsertThroughAUniqueKeyDependsOnItsPrimaryKeyBeingFree` in `internal/sql/server/rivals_test.go`, which
fails without the fix. So does `TestAnUpsertDependsOnAnEarlierUniqueKeyBeingFree`.

**Cost.** None.
