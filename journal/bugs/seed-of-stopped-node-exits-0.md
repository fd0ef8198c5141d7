# `seed` of a node that has stopped after a promotion exits with 0

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at feee727.

**How it showed.** A nightly backup of a former primary would have gone on passing, without any write of the new epoch.

**Cause.** [The check that a node is current](seed-of-a-removed-voter.md) came after the case of a node that has
stopped.

**Fix.** The copy is still made, since it may be the only one. The command says that the node has stopped, and exits
with 2.

**Test.** `TestANodeAtAForkIsSeededEvenIfItLacksData` in `test/operations`, which had demanded 0. Seen to fail without
the fix.

**Cost.** None.
