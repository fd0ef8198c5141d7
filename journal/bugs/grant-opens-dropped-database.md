# A grant on a database opens its dropped namesake

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 49fb151c.

**How it showed.** A user who was added after a drop and a new `CREATE DATABASE` read the old rows from the feed, and by hashes from
`relaychain_log`.

**Cause.** The log was filtered by names.

**Fix.** A grant covers no database that was dropped before it was given. The filter of the log finds a drop where the count of a database's
refs was zero, so it works on stored logs. A consumer whose grant is older still gets the old changes and their deletes.

**Test.** `TestAGrantCoversNoDatabaseThatWasDroppedBeforeIt` in `test/operations`, seen to fail on 49fb151c.

**Cost.** Reading the log from before one's latest grant looks for an old ref of each database. If there is none, it reads the rest of the
log once more.

**Weighed, or tried and failed.** Hiding all before the last creation would take the deletes from a consumer that lags.
