# Replacing a lost voter stops the group if another has a wrong byte in its old log

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of changes of voters, at 49fb151c.

**How it showed.** The learner's copy had the leader read that byte. It set its store and its Raft log aside, and one sound voter of three was left.

**Cause.** That of [the only voter that empties itself](only-voter-empties-itself.md): any leader was enough.

**Fix.** The same rule. The damaged voter serves on until the newcomer has its vote and has saved all, and then copies afresh.

**Test.** `TestADamagedVoterKeepsItsDataUntilADeadOneIsReplaced` in `test/operations`.

**Cost.** None beyond that rule's.
