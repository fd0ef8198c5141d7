# A monitor takes a named lock at the first primary

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of rights, at 10173b19.

**How it showed.** A `monitor`, or a user without grants, took a migration's lock and kept writers from it. A follower refused them.

**Cause.** Only a follower's errand was checked.

**Fix.** `GET_LOCK` makes the same check on every node.

**Test.** `TestAUserWhoMayReadNoDataTakesNoNamedLock` in `test/operations`, seen to fail.

**Cost.** Such a user now gets error 1227. One whose grants are revoked keeps the locks that the session has.
