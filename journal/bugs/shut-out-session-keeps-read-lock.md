# A session that is shut out keeps its read lock

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 49fb151c.

**How it showed.** After a new password, the old session could not unlock, and that user's dumps got error 1297.

**Cause.** Only the transaction was dropped, and locks were found by the user's name.

**Fix.** A session that is shut out belongs to no account, so nobody heeds its lock. Its next statement frees that.

**Test.** `TestTheReadLockOfASessionThatIsShutOutHoldsNobodyUp` in `test/operations`, seen to fail on 49fb151c.

**Cost.** None.
