# A local cluster that was just closed can be refused as running already

- **Grade:** 3
- **State:** fixed

**Found by** one failure of `TestAPrimaryWithoutFollowersCanBeMoved` in CI.

**How it showed.** Opening the directory again at once failed on its lock.

**Cause.** By reading: a child that another goroutine is starting shares the lock's descriptor until it runs its program. That was not
reproduced.

**Fix.** The lock is released before its descriptor is closed.

**Test.** That test, which shows it only by chance.

**Cost.** None.
