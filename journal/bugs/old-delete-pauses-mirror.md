# A branch that was deleted long ago pauses a mirror when it is checked out again

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run reading of [the second fix for loops](q33-loop-through-dolt.md), before its release, and then shown with Dolt 2.3.0.

**How it showed.** A branch was deleted at the source. Over two minutes later, someone cloned from a replica, and a user of the source checked the branch out
again from its remote. The mirror paused, though no node could have served that branch.

**Cause.** Forgetting a delete takes two looks at the nodes, a minute apart, and the mirror looked only when a branch was created. So on a quiet source, or under a
new leader, every delete in the log counted as recent.

**Fix.** The leader looks once a minute, after a round. A delete is forgotten one to two minutes after every node has it.

**Test.** `TestADeleteIsWatchedUntilEveryNodeHasHadItForAWhile` in `internal/dolt/mirror/fetches_test.go`. It calls the new method, so it was the run with Dolt that was seen to fail before.

**Cost.** Each mirror asks for the cluster's status once a minute.
