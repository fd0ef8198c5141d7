# A served backup refuses every password

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 49fb151c.

**How it showed.** Without `--config`, each login with a password was told to use TLS, and none was offered.

**Cause.** TLS was turned off, and its requirement left on.

**Fix.** Such a server, which listens only on loopback, takes passwords without TLS.

**Test.** `TestAServedBackupLetsItsUsersInAndFollowsTheUsersFile` in `test/operations`, seen to fail on 49fb151c.

**Cost.** None.
