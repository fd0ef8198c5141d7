# Renewing a promoted relay's certificate makes it a relay's again

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run review of promotion and backups, at 9cc68fa.

**How it showed.** `init --renew` went by the topology, and the node then would not start.

**Cause.** A promotion changes the node's own file and not the topology.

**Fix.** A node whose own file says that it is a primary gets a primary's certificate.

**Test.** `TestPromoteIsRunAgainFromAnyPoint` in `test/operations`, seen to fail with the fix taken out. The script that
first showed it passes.

**Cost.** None.
