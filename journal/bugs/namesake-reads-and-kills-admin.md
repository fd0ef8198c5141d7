# A monitor sees and ends the connections of an admin of its name

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 49fb151c.

**How it showed.** A users file had the admin `ops`, and the cluster a monitor `ops`. The monitor's `PROCESSLIST` showed the admin's
statement, and its `KILL` worked.

**Cause.** Sessions, read locks and users' limits went by the name.

**Fix.** They go by the account, which is the name with the position of its password.

**Test.** `TestANamesakeNeitherSeesNorEndsAnAccountsConnections` in `test/operations`, seen to fail on 49fb151c.

**Cost.** After a new password, only an admin sees the old password's connections, which are refused anyway.
