# Tests fail now and then because another test has taken a stopped replica's ports

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** repeated runs of `test/operations`, two at a time on six busy cores. Two of nine failed.

**How it showed.** `TestFiftyReplicasJoinAndLeaveNoTrace` and `TestAnOpenTransactionDoesNotOutlastANodesKnowledgeOfTheUsers` failed
with "address already in use". The second then spoke to a node of another test's cluster.

**Cause.** On loopback, `join` picks a block of ports and holds it only while it runs. Four tests start such a replica later, or
again, and any other cluster could take its block meanwhile. Also, `FreePorts` had no lock, though the storms call it from several
goroutines, and the benchmark gave other databases a port that the kernel could hand out again before they listened.

**Fix.** Those tests take the ports from `FreePorts` in their own process, which holds them to its end. So does the benchmark.
`FreePorts` has a lock. `join` is unchanged: it names the port that is taken, and accepts another.

**Test.** `TestCallersThatAskAtOnceGetDifferentPorts` in `internal/cli/localcluster`, which failed two times in five without the lock. No
test forces the clash between clusters, whose blocks are drawn at random.

**Cost.** None.
