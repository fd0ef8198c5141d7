# A write lands on a stale read of another database when the lead moves

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** `INSERT INTO east ... WHERE NOT EXISTS (west ...)` and its mirror image both inserted, at about one `voter
lead` in 15. Now none of 1,137 seats is booked twice.

**Cause.** An entry could expect nothing of another database, so only turns guarded that, and those end with their leader.

**Fix.** A write watches the refs that it read in any database: see [one check before a commit](../one-check-before-a-commit.md).

**Test.** `TestAWriteExpectsWhatItReadOfAnotherDatabase` and `TestHistoriesThroughEveryWayToLandAreSerial`.

**Cost.** The Raft log's writes gain a field, and the protocol's version rises. Such a write no longer takes the other database's
turn before it has lost once.
