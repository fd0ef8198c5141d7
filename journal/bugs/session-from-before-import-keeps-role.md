# A session from before `user import` is not bound by `user revoke`

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729.

**How it showed.** An application had open connections under an account of the users file. After `user import` and `user
revoke`, a new login was refused, but the old sessions went on reading and writing. A slow `INSERT` of such a session
also landed after `user remove`. The revoke even said that the file's account "still gets in", which was untrue of new
logins.

**Cause.** A session looked its rights up for life where it had found its account at the login. And the voters trust a
write from a file's account, since they cannot know it.

**Fix.** Once the cluster has an account with the same hash, the session is that account's, and stays so. The hint is
left out for such a copy. Ending the old sessions at the import was simpler, but would have broken a pool's open
transactions. One statement that begins before the import and ends after the removal is still finished, as any statement
of a node's own account is.

**Test.** `TestSessionsFromBeforeAnImportHaveTheClustersRights` in `test/operations/decisions_test.go`. It fails without
the fix.

**Cost.** One more lookup in a map for each statement of a node's own account.
