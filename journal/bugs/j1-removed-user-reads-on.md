# A removed user reads on for ever at a joined replica that is cut off

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** `wait` succeeded while the replica still served the user, who could then lift the bound on staleness.

**Cause.** A silent replica stopped counting after 10 s but answered for 30, and by default a connection could accept
any staleness.

**Fix.** Such a replica stays in the roster, hidden from the status, until its limit on staleness has passed, and `wait`
names it. Without `max_staleness_cap`, only the node's own accounts can go past `max_staleness`, by a setting or by
hash. A default cap for everybody was the alternative, but a node knows its own accounts however stale it is. A voter
that is cut off can still answer such a user for `max_staleness`, which `wait` does not count. A transaction that is
already open has [a fix of its own](removed-user-reads-on-in-transaction.md).

**Test.** `TestAfterWaitARemovedUserReadsNothingOnAReplicaThatIsCutOff` in `test/operations`. It fails on the program of
9cc68fa.

**Cost.** After a joined replica crashes, `wait` takes 33 s and not 10, or as long as a cap allows unless the replica is
forgotten. Users of the cluster need `max_staleness_cap` to read through an outage.
