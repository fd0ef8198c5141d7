# A mirror follows its source's setback if the node that it asks still has the undone commit

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at 2199e9a0. 49fb151c does not pause either.

**How it showed.** The mirror followed a relay that was down during the promotion. When that returned, the mirror forced its branch
back without a pause.

**Cause.** [A fix](setback-elsewhere-pauses-mirror.md) took the presence of a commit for proof that the promotion had not undone it.

**Fix.** It asks the feed instead.

**Test.** `TestAMirrorKeepsACommitThatItsSourcesPromotionGaveUp`, whose first case was seen to fail.

**Cost.** None.
