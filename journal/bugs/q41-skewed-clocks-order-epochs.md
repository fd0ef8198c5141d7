# Skewed clocks can give a later epoch a lower number

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** It was only reasoned.

**Cause.** Two promotions that know nothing of each other are ordered by their clocks alone.

**Fix.** A new epoch exceeds the one in the node's milestone, every position that the survey met, and the last epoch
that was begun with the same `--dir`, which records it.

Promotions that have nothing in common are [another bug, which is open](skewed-promotions-stop-newer.md), and has no whole fix. A and B are promoted with `--config` while both are stopped, with no node, file or clock in common:

| True time | One run | Another |
|---|---|---|
| 0 | | A is promoted. Its clock is fast, and shows 10 |
| 1 | | A's clock is set right while A is off |
| 5 | B is promoted, and its clock shows 5 | The same |
| 10 | A is promoted, and its clock shows 10 | |
| 20 | Both boot, and meet | The same |

At 20 both runs have the same files, the same clocks and the same uptimes. The later promotion is A's in the first and B's in the
second, so every rule is wrong in one of them. These were weighed for the cases short of that:

| Rule | Why it was not taken |
|---|---|
| Never stop for an unrelated epoch | A replaced primary would go on writing |
| Stop both | A primary that was given up could stop the living group even when all clocks are right |
| Take the latest clock among the survivors | It helps only if B is slow and not if A is fast, and then any one fast clock causes the fault |
| Compare the clocks when the groups meet | It helps only while the wrong clock stays wrong. Positions begin at the epoch's number, so the winner would have to promote itself again with no operator, and a clock that jumps later could make a replaced group do so |

The group that stops loses nothing and answers nothing, and a second promotion keeps all that it had.

**Test.** `TestAPromotionFollowsTheLastOneOfItsDirectoryWhateverTheClock` in `test/operations`,
`TestAPromotionExceedsTheEpochOfTheMilestoneWhateverTheClock` in `internal/primary` and
`TestANewEpochBeginsAboveEveryPositionThatASurvivorHas` in `internal/cli/operate`, each seen to fail without its bound.
The other bug has the expected failure.

**Cost.** None.
