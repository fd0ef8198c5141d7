# A removed admin takes all data from a node that is cut off

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 49fb151c.

**How it showed.** Long past `max_staleness`, a replica refused that user's queries, but served `/v1/export`, `/v1/seed`, `/v1/gc` and `SET
GLOBAL`.

**Cause.** Only reads and commands asked whether the node's users were current.

**Fix.** Every route for admins, and every statement that needs the role, asks as queries do. The two rescue routes keep their own rule. The
node's own accounts work as before.

**Test.** `TestAStaleNodeObeysNoAdminOfTheCluster` in `test/operations`, seen to fail on 49fb151c.

**Cost.** To seed, verify or collect on a stale or stopped node takes an account of its own users file.
