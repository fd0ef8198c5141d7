# Wrong passwords slow an own admin who has a namesake

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 49fb151c.

**How it showed.** While 400 clients retried an old password, each login of that admin took 5 s.

**Cause.** Each login first queued for bcrypt against the cluster's account.

**Fix.** That account remembers the namesake's password as wrong.

**Test.** `TestAKnownPasswordNeedsNoHashingThoughTheClusterHasANamesake` in `internal/model/access`, seen to fail without the fix.

**Cost.** None.

**Weighed, or tried and failed.** Trying both remembered passwords first would let the order of logins choose the account, where both have
one password.
