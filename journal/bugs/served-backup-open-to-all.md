# Any account on the machine can read a served backup as `root`

- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of the documents, at 49fb151c.

**How it showed.** Under `serve --backup`, an account that could not open the backup's files read all its data through SQL, with no password.

**Cause.** The backup is served to a `root` without a password, on loopback.

**Fix.** A login without a password must come from a socket of the account that serves the backup, or of the machine's root. That goes
for SQL, HTTP and Dolt.

**Test.** `TestAServedBackupNeedsAPasswordFromOtherAccountsOfTheMachine` in `test/operations`, seen to fail without the fix.

**Cost.** Each such login reads the machine's table of sockets. Another account needs a user of the backup.
