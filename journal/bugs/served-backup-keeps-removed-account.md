# A served backup does not read its users file again

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 49fb151c.

**How it showed.** An account that was removed from the file still logged in.

**Cause.** Only a running node watched its files.

**Fix.** A served backup watches the users file and the certificates too.

**Test.** `TestAServedBackupLetsItsUsersInAndFollowsTheUsersFile` in `test/operations`, seen to fail on 49fb151c.

**Cost.** None.
