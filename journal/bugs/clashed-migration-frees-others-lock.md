# The clean-up of a transaction that clashed at DDL frees another's lock

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of migration tools, at 62e3f35c.

**How it showed.** Two copies of knex took the lock row, and the second's `CREATE TABLE` got error 1213 from its implicit commit.
knex then frees the lock and rolls back. The `UPDATE` ran in autocommit, and freed the winner's lock for a third copy.

**Cause.** After 1213 the next statement began anew, as after a deadlock in MySQL. But there the loser never gets the lock,
and so no tool expects that error at DDL.

**Fix.** After a clash at an implicit commit, writes get 1213 until `ROLLBACK` or `BEGIN`. So they do after a clash that
`READ COMMITTED` meets at the next statement, where the same clean-up follows.

**Weighed and left.** Refusing every statement, as after other failed commits, would break a loop that goes straight to
`BEGIN`, and a pool's `SELECT 1`. With `autocommit` off nothing is held back: the clean-up is then committed only if the client says
so, and a loop without `ROLLBACK` would never end.

**Test.** `TestTheCleanUpAfterAClashIsNotCommitted`, which failed before, and `TestWithoutAutocommitAClashAtDDLNeedsNoRollback`.

**Cost.** A client that writes in autocommit straight after such a clash must first send `ROLLBACK`.
