# With the primary down, a table lock at a replica fails if another connection of its program reads

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of read locks, at 5c7f5da7. It is a regression: 49fb151c passes, with no wait.

**How it showed.** At a replica within `max_staleness`, `LOCK TABLES t READ` took 5 s. The holder read `t`, a pooled connection read another table in autocommit,
and `UNLOCK TABLES` got error 1213. A consistent snapshot and `FLUSH TABLES WITH READ LOCK` got error 1297.

**Cause.** Each lock and snapshot needed the leader, so that no worker of a dump could miss a lock on another node. And any read of the program made a table
lock count as a dump's.

**Fix.** They go on without the leader: at once if there is no way to it, and after 2 s, once, if it is silent. The holder of a dump's lock pays instead,
by [a roll call](parallel-dump-still-torn.md) at `UNLOCK TABLES`. A table lock is a dump's only if a consistent snapshot has shared it, or if it was
overtaken and its holder has read nothing.

**Test.** `TestSnapshotsAndLocksNeedNoLeader`, seen to fail, `TestUnlockingFailsIfASnapshotElsewhereWentOnWithoutTheLeader`, and
`TestADumpThatIsSpreadOverNodesIsOfOneStateOrFails`.

**Cost.** In the outage, `UNLOCK TABLES` of a global lock still gets error 1213, after 5 s. That cannot be avoided. Cut two replicas apart, with a lock and a
worker on one and a worker on the other. The first sees a dump on one node, and the second a lone snapshot, so one of those must fail.
For the same reason a dump depends on every follower that may answer reads.
And a worker on a cut-off node is no longer refused, so it [tears a dump](parallel-dump-still-torn.md) whose holder never heeds `UNLOCK TABLES`.
