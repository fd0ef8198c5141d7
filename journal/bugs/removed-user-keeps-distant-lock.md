# A removed user keeps a named lock through a replica that has not heard of it

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** A user held a lock through a replica whose relay link was cut, while it still reached the primary. 45 s after `user remove` the primary still kept the lock.

**Cause.** Only the session's own node watched its user. The primary checked the rights at each request, and else freed the locks only when the line ended.

**Fix.** While a line keeps locks, the primary looks at their holder's rights at each ping, and hangs up once the account has ended. That also ends a wait for another lock.
It costs one look at the accounts for each such ping, which was not measured.

**Test.** `TestARemovedUserLosesItsLocksThoughItsFollowerHasNotHeard` in `internal/replication/uplink`.
