# Skewed clocks can give a later epoch a lower number

- **Root:** 2
- **Grade:** 2
- **State:** partly fixed

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** It was only reasoned.

**Cause.** Two promotions that know nothing of each other are ordered by their clocks alone.

**Fix.** A new epoch exceeds the one in the node's milestone, every position that the survey met, and the last epoch
that was begun with the same `--dir`, which records it.

What is left has no fix. Let A be promoted when its clock shows 10, and B when its clock shows 5, with no trace of each
other. Every bit on every node is the same whether both clocks are right and A came later, or B's is slow and B came
later. So any rule that lets B win in the second case lets the replaced B win in the first. Three other rules were weighed:

| Rule | Why it was not taken |
|---|---|
| Never stop for an unrelated epoch | A replaced primary would go on writing |
| Stop both | A primary that was given up could stop the living group even when all clocks are right |
| Take the latest clock among the survivors | It helps only if B is slow and not if A is fast, and then any one fast clock causes the fault |

The group that stops loses nothing and answers nothing, and a second promotion keeps all that it had.

**Test.** `TestAPromotionFollowsTheLastOneOfItsDirectoryWhateverTheClock` in `test/operations`,
`TestAPromotionExceedsTheEpochOfTheMilestoneWhateverTheClock` in `internal/primary` and
`TestANewEpochBeginsAboveEveryPositionThatASurvivorHas` in `internal/cli/operate`, each seen to fail without its bound.
`TestTheLaterOfTwoUnrelatedPromotionsWinsWhateverTheClocks` in `internal/model/reflog` shows what is left.

**Cost.** None.

**Known issue.** If you promote twice, on machines whose clocks differ by more than the time between, and the second
neither has the same `--dir` nor asks a node of the first, it can stop as `contradicted`. Promote it again with `--dir`.
