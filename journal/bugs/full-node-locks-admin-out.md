# One user's pool locks the admin out of a node

- **Root:** 9
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of db34dfc.

**How it showed.** With all of `max_connections` taken, an admin could not log in to end them, and the status had no finding.

**Cause.** A connection was refused before it had said whose it was.

**Fix.** The node decides after the login, and takes one more from an admin. HTTP keeps room for short requests. The status says `full`, and
names the user. See [One user cannot take a node](../one-user-cannot-take-a-node.md).

**Test.** `TestAFullNodeSaysWhoFillsItAndLetsAnAdminIn` in `test/operations`.

**Cost.** A login that a full node refuses now costs it a handshake, for at most 64 at once.
